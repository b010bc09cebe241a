# A second forced failover ignores the only log that holds old writes

- **Found by:** seed 780001870 of `TestOperationSeeds`. On real processes the second failover then lost every key.
- **Symptom:** A forced failover makes a voter errant, and its source then loses its disk. A second forced failover continues from an empty node, and rebuilds the errant voter,
  which held 112 committed frames (E7). The operator has accepted data loss, and is told that the source has no transactions. But the warning names only the writes since the first failover.
- **Cause:** `hasUsableLog` excludes an errant log whole, although its part before the fork is committed history.
- **Fix:** A node records the epoch of the primary that declares it errant. If that is of a later generation than its log, a forced failover has abandoned the log, and the next one may choose it
  as it would have before the declaration. The chosen node clears the flag when it boots from the record that names it. Any log of the later generation still outranks it.
  The warning now also names the writes after the source's last one, and `remove-node` and `drain` count such a log as data.
- **Rejected:** Telling the cause by the node's promise. A repeated forced failover raises the promise of a node with forged frames too, whose log would then win.
  Cutting the log at the fork is impossible, since storage has applied the later frames. Excluding errant nodes from the checker makes the seed pass, but hides the false warning.
- **Tests:** `TestSecondForcedFailoverContinuesFromErrantLog` on real processes, `TestSecondForcedFailoverKeepsPrefixOfErrantLog` and `TestFixedOperationSeeds` in the simulator,
  and `TestRecoveryTakesErrantLogOnlyIfForcedFailoverAbandonedIt`.
- **Wrong turns, in the test:** A killed old voter had not flushed the abandoned write to storage, so it discarded it and was never errant. A slow link that stayed on then looked like a stuck election.
- **Cost:** The writes that the first failover discarded return, as the warning says. The state file has one more field. A node with foreign frames is still ignored.
- **Logs that 8207e64 declared errant** lack that field, and were still ignored. Nothing on such a disk tells an abandoned log from one with foreign frames whose promise rose later, so either automatic choice can be wrong.
  If it is the latest log and its promise is of a later generation, the recovery is now refused. The operator takes it with `--to`, after an upgrade of that node, or stops the node. `remove-node` and `drain` count it as data.
  `TestSecondForcedFailoverContinuesFromErrantLogOfEarlierRelease` on real processes and `TestRecoveryTakesLogThatEarlierReleaseDeclaredErrant` fail without that. It costs one more command.

Two other seeds of that run failed P3 on commit 0b530db:

- 780005568 is a case of [an old voter that serves lost writes](old-voter-serves-lost-writes.md). A fenced node returns to the routes, restarts on a copy of its disk from before the fence,
  and follows the old primary. That journal has the fix.
- 780001176 is an error of the simulator, whose `getNodeStatus` omitted `Unfenced` and `MinIssueTimes`. It now reports both.

Seed 1400001156 was another error of the simulator. Its controller never admitted the certificate of a node that was added again, so a recovery of the store took that node for removed, and lacked a zone.
In seed 1400010516 its operator started no spare node when a recovery asked for one. The refusal also named only `add-node`, which a restored store refuses, and now names the cluster file too.
In seed 1400022496 a lossless recovery replaced one that had committed nothing, and the checker went on expecting that one's primary. It now cancels such a branch, as after a rebuild.
