# The simulator's design, and what it found

## Problem

An abstract model had checked the commit, ack set and failover rules. The code, the boot rules, the tree and all of liveness had
only been reasoned about.

## Design choices

**Blocking disk code in a deterministic run.** Calling `wal.Sync` atomically at a scheduled time is simplest, but then nothing is
appended during an fsync and no crash falls inside `Truncate` or recovery. Each disk goroutine is therefore an `iter.Pull`
coroutine that sleeps in the fake fsync. Only this was built. It also let `datadir` run unchanged.

**An invariant, not only the promises.** P1 fails only when a write is really lost, which takes a bug and then two or three more
faults. The checker also requires at every step that the holders of the history satisfy the published rule; most mutants of C, A
and D fail that within 100 seeds. A second invariant, that the publishable candidate has the whole history, came later: F6's
refusal to truncate committed frames turns several broken F2 and F3 rules into a stuck failover, not a loss.

**Seeds and scenarios.** In the first run, 2,000 seeds and the liveness scenarios left 23 of 76 mutants alive. Seven were
redundant. Nearly all the rest need a long exact sequence, such as a CAS that lands after the ack set has gone ABC, AC, ABC, and
got a script. Scripts also outlive changes to the code, which renumber the seeds.

**Speed.** A seed is about 5,900 events and 10 to 13 ms of CPU. `wal` read 512 KiB for every seek, even in a 512-byte segment; the
read is now capped at the segment size (that and the applier's buffer were 16% of the profile). 4,000 seeds took 7.8 s in one
process with 16 threads and 4.3 s in 16 processes, on a busy machine, so long runs use processes.

## Bugs found

Fault-free runs, crashes and partitions passed from the start. No seed lost a write within the fault model.

| finding | fix |
|---|---|
| A primary published a voter's old incarnation, dropped the follower of the new one, and panicked on its next acknowledgement. | Publication keeps a follower of the same ID. |
| An epoch boundary inside an errant frame made `Truncate` fail, so the node exited at every start. | `Truncate` rounds down to a frame boundary. |
| Voters took the commit sequence of an unpublished candidate, whose storage could be errant. | Only a published primary's counts. |
| **D2 was too weak.** The watermark was a sequence, so an old disk with a longer, discarded suffix passed. | It is a GTID. |
| **D2 was too strict.** A member behind every retained log was needed to revoke and then to follow, but a rebuild cost its incarnation. Failover waited for the dead primary for good. | See below. |
| No node could donate a snapshot while there was no primary, and the candidate needed rebuilt voters. | A node whose log was chosen may donate. |
| A candidate whose source had purged what it needed gave up, but never fetched a snapshot. | It does, and the source may donate. |
| A rebuild took the nearest donor, which could be as stale as the node, in an endless loop. | Nodes that answered "purged" come first. |
| A candidate with a flipped bit in its unapplied log answered "purged", and its followers rebuilt in a loop. | The node restarts, and recovery finds the damage. |
| Voters excluded for a log conflict did not count as followers either. One errant witness also excluded every healthy log in turn. | They may follow, and a third log decides the conflict. |
| That fix let one copy of an errant log, made by an unpublished epoch, outvote three healthy logs (1 of 200,000 seeds). | The larger side wins. |
| Errant voters were nominated for their longer logs, refused, and cost 5 s each. | The candidate closest to the chosen log wins. |
| P4: F2's 5 s wait repeated in each of five attempts, while a voter that needed a snapshot waited 1 s on each starting node that it asked. | The wait shrinks with failed attempts, and voters are refused at once. |
| A recalled voter never heard that it could leave again. | Such voters keep getting announcements. |
| P5: the primary added a voter that had just moved away. Under `all`, writes stalled for 66 and 179 ms (2 of 100,000 seeds). | A new member needs an open stream. |
| A restarted voter that streamed from another replica counted as having followed a primary, which skipped F2's wait. | Separate flags. |
| A recovery source that the plan made a reader was never fenced. | It counts as the ack set. |

### Rebuilding an ack set member

The first fix let the leader consent to the loss of the incarnation when the other voters could repeat the revocation. That was
the wrong guess: once seeds kept nodes dead, 4 of 10,000 deadlocked, since with three voters there is no other. The cause was the
rule. A snapshot is a prefix of the committed history, so one that ends at or after the old log holds every frame of that log that
can ever commit, and the promise stays in the state file. The voter now saves where its log ended, answers fences during the
transfer, and keeps its incarnation unless the snapshot is older. The consent message is gone.

## Failures that were the simulator's

Each changed the fault model or a model of the environment, and is listed so that it can be judged.

- A bit flip before a torn sync marker looked like a torn tail. D2 excludes that, so flips now precede a marker known to be durable.
- A forged log whose fork point was unreadable won F3 and lost a committed write, because a purged position proves no conflict.
  From the replies alone this is the same as a healthy voter with a witness far behind. Forged logs are now neither purged nor flipped. In
  production it takes an errant suffix longer than `log_retention`, or damage at the fork, on a voter that the failover needs.
- Forged frames padded an old disk up to its watermark. The two faults no longer combine.
- One holder of a write was wiped and the other had a hidden flipped bit; store recovery then chose a log without the write. With
  every copy gone that is a forced failover, so the store is no longer restored after a flip.
- Packets for a paused process waited for a retransmission, which stretched a 200 ms stall and caused one failover.
- The model lacked three things that the node does: it redelivers the record after boot, quarantines a corrupt log, and takes a snapshot of an empty donor.
- The conditions of P4 missed errant members, blockers that appear after writes have resumed, and one that ended just before the
  deadline. The 30 s now count from when the conditions hold, as the promise says.

A model that made none of these changes reviewed this list. The first four exclude only undetectable loss of synced data, forged logs, or
the loss of every copy; `docs/guarantees.md` now names each. The others correct the environment or restate P4.

## Known limits

A log is compared only with the replies that have arrived. A voter outside the ack set is not awaited, so the same conflict can
block one attempt and go unseen in the next. That risks adopting forged frames, never a committed write.

## Removing the narrowings

The review above was wrong: several exclusions hid faults of the product, and so did the simulator's own copies of start-up and recovery.

| narrowing | what it hid | fix |
|---|---|---|
| A rolled-back node read a pinned watermark. | A late put lowered the watermarks, and a removed member lost its own. | They are merged, under the current shard record only. |
| Forged logs were never purged. | A restarted node purged its fork, and a purged position counted as agreement. | The node itself purges nothing until it is verified. |
| Forged logs had no flipped bits. | A read error counted as agreement. | The voter reports it, and is not counted. |
| Flips preceded a durable sync marker. | Synced batches were dropped as a torn tail. | The log has a sync point. |
| The store was restored only over intact disks. | Recovery chose a forged log for its length and reported no loss. | It ignores restarted nodes when the others hold every write. |

Treating a purged position as unknown was rejected: with three voters, a restarted one and one far behind could never elect.

Two wrong guesses:

- "Only verified frames are purged" was at first false. A corrupt header among the applied segments raised the log's base like a
  purge (1 of 16,000 seeds). It now costs the incarnation.
- A primary first forgot a voter's progress only if the voter subscribed with a shorter log. A rolled-back voter that had caught
  up from another node without syncing passed that test. Every subscription now resets the progress.

Slow links, slow processors and the renumbered seeds also found a deadlock (1 of 32,000): both surviving voters waited for a
snapshot whose only donor had died. Letting one donate to the other could replace a needed log by an older snapshot, so a nominated voter
cancels its rebuild instead.

Zeroing a log's end after a power loss fails the durability check, and stays excluded: the bytes are those of a torn write. The same
check is suspended between a store recovery and the next publication, when no failover counts the old ack set.
