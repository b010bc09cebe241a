# `inspect --shard` listed a payment that was in the history

- **Found by:** the simulator's [seeds with a controller](../simulated-operations.md), in 1 of 4,800.
- **Symptom:** A forced failover lost a write. A second one continued from a node that had missed the first, and so brought it back. It stayed in the list that operators reconcile.
- **Cause:** A discard was final for good, and the last frame of a kept errant log was always listed.
- **Fix:** The node leaves out each frame that precedes a recovery in its present history.
- **Test:** `TestWriteThatSecondForcedFailoverRestoresIsNotListedAsLost`, and the mutant `F6-restored-write`. It was not shown on real processes.
- **Cost:** Where the log is purged, only GTIDs are compared. Another program's frame with such a GTID is then left out too. `inspect --source errant` still shows it.
