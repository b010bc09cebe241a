# Elections among the voters

## Problem

In the churn run 1.7% of payments were late, nearly all of them during the 300 ms wait for a silent primary. The wait was long because a change
of primary was expensive: two compare-and-swaps in etcd, a nomination, and a new TLS connection from each voter. With 5 ms heartbeats and a 25 ms timeout
the first release still had gaps of 47 to 67 ms, and up to 484 ms when etcd's leader was in the lost zone. Without etcd it had no failover.

The starting point was a model-checked design (rules E1 to E13 of `docs/protocol.md`). Its timings, liveness and witnesses had only been reasoned about.
[failover-gap.md](failover-gap.md) has the measured stages.

## Where the configuration lives

| option | verdict |
|---|---|
| In the state file, as in MongoDB's logless reconfiguration | Less plumbing, but another protocol than the one that was model-checked. Not built. |
| **In frames, and in every checkpoint** | One string in `gtid.Checkpoint` reaches segment headers, storage, snapshots and backups. |

The first payload was the struct's plain JSON, which repeats every member in each set. Seeds 147, 1711 and 2850 then broke the bound on write latency during
re-parents: with the simulator's tiny segments, each configuration frame and each header forced a rotation. Listing each member once, and not counting the
header's configuration toward a segment's size, fixed them without touching the bound.

## Departures from the design

| design | built | why |
|---|---|---|
| Marks are kept for each incarnation answered for, and entries are rewritten at each start. | Marks are kept for each process, and entries are rewritten as designed. | A mark of an unknown process is compared with every predecessor that ended before it. Fixed entries were tried first; see the review below. |
| Witnesses keep all marks. | Eight for each node. The lowest of a full list stands for those dropped. | Restarts would otherwise grow the state without bound. |
| A mark is an epoch and an acknowledgement. | It also has the last committed acknowledgement. | A state file that is newer than its log passed otherwise, which the old watermarks caught. |
| A voter may also inherit from unrestarted members that satisfy E7. | Dropped. | Those members can elect without it, and then add it. |
| A witness that has answered ignores the earlier process. | Dropped. | It covers only a message in flight across a whole restore, of which no answering witness knows. |
| Wait 5 s for missing witnesses. | 200 ms once the store and most of each other region have answered. | After a region's power loss with one zone still down, 5 s was most of the outage. Other regions are needed because only they know of a forced failover. |
| Heartbeats and configuration frames carry ranks, eligibility and `pause`. | Each voter derives them from its saved plan and the pre-votes. | Nothing to keep consistent. The epoch's low bits settle races. |
| A stopped shard's first election needs every vote. | The handover needs every member; the election needs the usual quorums. | Once all have restarted, no primary can have changed the configuration, and an unpublished candidate had every committed frame. This is argued and simulated, not model-checked. |
| New shards and forced failovers start an epoch without E7. | They fix an origin by CAS, and an ordinary election follows. | One path serves those two and both migrations. |
| Take the most advanced log among all votes. | Among a subset of the votes that wins. | Equal to losing the other votes. It lets verified logs decide before restarted ones. |

## What the simulator found

| seed or scenario | fault | fix |
|---|---|---|
| 1178 | A forged log of a voter that was no member won by its own, older configuration, and lacked a committed frame. | Ignore votes that count in no configuration. |
| 17, 1743, 2898 | A failed candidate never gave up, because frames from a committed stream counted as its progress. It stayed out of the ack set for good. | Only votes and the copy count. |
| 349, 2417, 2787, 2902 | Jitter of 26 ms on a link between regions caused elections without any fault. | The short timeout applies only inside a region. |
| 5592 | A `cross_region` primary handed over because of one lucky ping. | The same threshold for slowness. |
| slow primary, rule `all` | The winner started with the first three votes, and dropped two healthy voters. | Wait up to 100 ms for members that would be dropped. |
| 737, 2979 | An append raced with a failed write on a full disk, and panicked. | Only `Sync` reports that failure. |
| 21216 | A node that was down across both the handover and a rebuild of the store never started. | It trusts a record whose origin names its old store, as a new incarnation. |
| 1112, 1172, 1802 | An errant voter can vote but never hold a frame, so it blocks any previous quorum that needs it. | Not fixed. It counts as a lost disk, and needs a forced failover. |
| 21002, 232563, 269034, 493783 | A `cross_zone` primary committed with too few followers for an election, so it never started the epoch that would free the members bound to a failed candidate. | Those members count by their pre-votes. They must also answer a ping, since a one-way link causes pre-votes too. |
| 96962 | A restarted former voter was a member by a frame that it had never received. It asked no witness, so it never inherited, and the election lacked it. | A pre-vote that names it starts its inquiry. |
| 461036 | An isolated candidate marked its own vote in epoch 37 and lost its disk. That mark disproved the new disk at a restart in epoch 31. | A candidate marks its own vote only when it wins. Another voter's mark can still do this, if the failed candidate stays away until that restart. |
| 327561, 379864, 444584 | A store that was rebuilt right after the handover got no marks, because the primary had none yet, and so was no witness. | An empty list of marks is written too. |
| 25587 | An empty voter that missed a second rebuild was not told of it without a primary, which could not be elected without it. | The simulated layout lacked the recovery epoch. A new shard's is 0, so the controller now also claims nodes that know no epoch. |
| 462900 | A re-parent left only a member in another region, and the primary's running 20 ms timeout expired before it could answer. | A configuration frame restarts that timeout. |
| 237193, 289400 | With segments of 512 bytes, a burst of frames needed one rotation each. | A new segment takes the whole batch. |
| far-behind non-member | Its pre-vote made a successor look viable, so a blocked primary was replaced by one that was just as blocked. | It does not count toward viability while the primary still leads. |

Two more were found outside it. In a churn run, a zone was lost while one voter was moved away, and the epoch started with two members although three had voted.
And a reading of the code showed that a reader's certificate could announce a new generation; it can now only refuse as a witness.

With the same faults, about 9% of the seeds now end without a quorum because of lost disks. That is the availability which the store used to supply.

Of the first 31 mutants of the new rules, random seeds and the first scenarios missed four: winning without previous quorums, keeping only the newest previous set, a truncation that
keeps its configuration, and a lone voter's handover. The first two need a change that reaches only a minority, and then a second one. Each now has a scenario or an invariant.

## Three runs of a million seeds

The first run of seeds 1 to 1,000,000 had 13 failures, all of liveness.

| seeds | fault | fix |
|---|---|---|
| 403598, 531395, 561670 | The only voter with the newest log had a damaged old segment, just where another voter's log ended. It could not compare the hashes, and never counted. | Damage before the log's last epoch is ignored, since that epoch's election gave it all older commits. Excluding the other voter instead would not have served 531395, which needed both. |
| 336890, 485522, 556722 | A rebuild of the store restarted a voter, and a second one came before it had booted. Without a primary the controller did not tell it. | A node that waits for an earlier rebuild of the same generation is claimed too. |
| 244796 | A paused primary had not adopted one rebuild when the next was numbered. Both got 1, and it kept the older. | The number is also above the time in milliseconds. |
| 542102, 677720 | A voter that moved down the tree kept its 20 ms timeout, and suspected the primary until the next announcement. Its retraction overtook its pre-vote, and it then became the one elector of two members. | A voter outside the ack set uses the long timeout. Pre-votes still have no order, so a stale one counts for 150 ms. |
| 164431, 895935 | A node without a plan ticked every 100 ms. Elected before its second tick, it measured that tick as an fsync, and handed over. | It ticks as a voter until it knows its role. |
| 957328 | At a first start, a new shard's first primary was reported while the reader awaited an older reply of the store. It dropped that record. | The record is kept until then. |
| 605460 | Under the store's election, the last member had copied forged frames, and two replaced voters contradicted it. | Not a fault. P4's condition excused the genuine side of such a conflict, and now the errant side too. |

The new tick changed every seed, so the second run was a fresh sample. It had 8 failures, of four causes that the first had not shown.

| seeds | fault | fix |
|---|---|---|
| 229818 | **Safety.** An fsync of the log's sync point failed in maintenance, which dropped the write. The log stayed idle, its end was then zeroed, and that passed as a torn tail. The voter inherited without nine acknowledged sequences. | The sync point is written and synced again. |
| 76338, 511181, 733736, 814748, 976275 | The durability check resumed when a recovery of format version 1 was handed over to the voters, although the old ack set no longer counted. | A fault of the checker. The runs pass every other check to their end. |
| 525522 | A paused primary woke with uncommitted frames whose GTIDs adopted forged frames had taken. As a verified log, it excluded every restarted voter. | With a verified log on each side, the larger side decides. |
| 984873 | A voter needed a purged frame. A relay that also lacked it accepted its stream, and each failed election restarted the 3 s wait for progress, so it never took a snapshot. | Only a parent that delivers the frame ends that search. |

These fixes changed few other seeds, and the third run had no failure. It shows that they broke nothing, not that no cause remains: none of the
second run's causes had appeared in the first. 84,303 of its seeds were blocked by lost disks, 7,078 by errant voters and 1,256 by a conflict of logs.
Still open: a needed voter does not count if its log is unreadable where another voter's ends, inside its last epoch.

## What a review found

Random seeds had reached none of the first seven. Each was found by reading, and then reproduced.

| fault | fix |
|---|---|
| A voter more than 32 epochs behind truncated to its last applied frame, and so lost a committed configuration frame. With two removed members it won by the old configuration: two primaries, and lost writes. | That discard costs the incarnation. |
| With fixed entries, the lowest of eight marks disproved the member itself. Eight restarts during elections left intact voters without a quorum for good. | Entries are rewritten, as in the design. |
| Once the log named 16 predecessors, each new one was dropped at once, although another log named it. | The bound counts only unnamed ones, and is 64. |
| Under `cross_zone` with three of five dead, a switchover deposed a working primary that nobody could replace. | It is refused. |
| An old disk that inherited from outdated marks in the store won an election with a returning voter that knew better, since queries were 2 s apart. | Election messages wait for their sender's answer. |
| Restarted voters ignored a store of a later generation, and elected. | It refuses them. |
| With IDs of 128 bytes, full marks made the state 44 KB, above its slot of 32 KiB. | Slots have 64 KiB. |
| An empty disk that joined in an election and restarted before it had caught up was disproved by the lost disk's mark. | A mark below a predecessor's last epoch is not its successor's. |

The last appeared in 6 of 6,000 seeds once P4's condition stopped reading the nodes' own predecessors and calling the production tally.

Still open: each epoch start that never commits, with restarts in between, adds a previous set and a predecessor. Some hundreds in a row would fill the state's slot,
and a voter that receives none of 64 such frames forgets the first. Keeping the old incarnations in an epoch's first frame would bound both.
A member that restarts eight times, and each time acknowledges new frames without having inherited or been added, still loses its predecessors.

## Wrong guesses

- That a killed primary would be noticed by its closed sockets. Its gap was 39 ms, against 33 to 48 ms for silent failures in the same run, so the timeout probably comes first.
- That a slow primary could be recognized by its latency alone. An overloaded one looks the same, so the rule also compares the write rate with that of healthy times.
