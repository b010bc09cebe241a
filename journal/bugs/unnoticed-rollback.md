# A rolled-back disk can vote

A reviewer, which is a model, found this in the journal. It is fixed for a volume that is rolled back while its machine runs. If the machine restarts too, it remains open for a write that no answering node has.

**How it shows.** P, V and X hold a write. P and X die, and V returns from a snapshot that is newer than any mark that has left P. V, Y and Z elect a primary without the write.

**Cause.** All evidence of V's last 2 s was on V's disk and in P.

## The part that is fixed

- **Fix:** A voter writes its own mark to `/dev/shm` before each vote, acknowledgement and commit (E15). That outlives the process, and is in no snapshot of a disk.
- **Tests:** `TestRolledBackVolumeIsNoticedWithoutOtherHolders` on real processes, which release 8207e64 fails; `TestVolumeRollback...` in the simulator, and the mutant `E15-no-host-mark`.
- **Cost:** One write to memory for each sync of a voter's log. It is on the commit path, and was not measured.
- **Wrong turn:** The first version trusted any mark in the file. A restore on the same machine would then have lost its vote to the mark of the replaced history (`TestHostMarkOfOtherDiskIsIgnored`).

## A write that a relay or reader has

The argument below once left out the replicas. They have a write within milliseconds, whereas marks take up to 2 s. The voters lost such a write, and then rebuilt the replicas as errant.

- **Fix:** A node's answer to a restarted voter names its last committed GTID. That voter's vote counts for no log that ends before it (E12). The voters then copy the write from the replica, and elect.
- **Tests:** `TestRolledBackVoterElectsNoLogThatReplicaExceeds`, and the mutant `E12-known-commit`. On real processes, 200 of 200 payments were lost in two runs before the fix, and none in two after it.
- **Cost:** None on the commit path. Without a rollback the rule never refuses, since a winning log has every committed frame.
- **Side effect:** The rule also hid the mutant `F6-unknown-fork-point`. Its scenario now runs a second time without the new field.

## A relay or reader that has restarted

A tester (a model) lost 200 of 200 payments that restarted replicas held. Only a verified log reported its commit, and verification needs a primary.

- **Fix:** A relay or reader records its commit while it is verified: at once in its host mark, and within 1 s on disk. The next process reports that value. It serves no child, so the shard waits for a voter that has the write, or for a forced failover.
- **Tests:** `TestRolledBackVoterElectsNoLogThatRestartedReplicaExceeds`, `...RebootedReplicaExceeds`, and the mutants `E15-verified-commit` and `E12-verified-commit`.
- **Cost:** One write to memory for each shipment that advances a replica's commit. It was not measured.
- **Failed attempt:** Report the applied GTID of a sealed, unverified log, and ignore it once every member has answered without it. By reading, one errant reader and one dead member would then block restarted voters for good. `TestErrantReplicaBlocksNoElectionOfRestartedVoters` guards against that.
- **Still open:** Every replica stops within 1 s of the write, and its machine restarts too. Its log may have the write, but so may an errant log. `TestRollbackIsNoticedBesideRebootedReplicas` is an expected failure.

## A voter that has restarted

A tester (a model) lost 200 of 200 payments that two drained voters held, after their processes had restarted.

- **Cause:** Only relays and readers recorded their commit. A voter outside the ack set has no vote that counts, and an election can also win without a member's vote.
- **Fix:** Every node records it.
- **Test:** `TestRolledBackVoterElectsNoLogThatRestartedDrainedVoterExceeds`, which fails without the fix.
- **Cost:** One more write to memory on each voter whenever its commit advances. It was not measured.

## Why the rest has no fix

`TestRollbackIsNoticedWithoutOtherHolders` is an expected failure. If no replica that answers has the write, and V's machine restarts, the memory and the disks of V, Y, Z and the store are bit for bit those of a run in which the
write never happened and V only lost power. There, three intact voters in two zones run, and P4 demands an election. Any rule breaks P1 in the first run or P4 in the second.

| attempt | result |
|---|---|
| Wait 20 s for the missing members. | The write is still lost unless P or X returns by then, and every power loss with a zone missing takes 20 s. |
| Refuse: unless every member has voted, the votes must win without any one restarted voter. | Twelve existing scenarios and 6 seeds among the first 75 then block for good. Three voters no longer survive one dead member and one restart. Two rolled-back disks would still lose the write. Refusing those too would block every whole-shard power loss after which one machine stays down. The operator's only way out is a forced failover, which chooses the same log. |
| Let a fourth node hear of each write before it commits. | Not built. With two of five voters lost, there is no fourth. The change to an ack set of three is itself a write that only P, V and X hold. |

A counter in hardware that no snapshot restores would tell the runs apart, but would have to advance with each commit.

## Ending

The [seal](../sealed-commit.md) now has the verified commit, which closes the window of 1 s for rebooted replicas. The rest is a stated limit, and `TestCheckerSeesRollbackThatNoRunningNodeCanDisprove` keeps its scenario.
