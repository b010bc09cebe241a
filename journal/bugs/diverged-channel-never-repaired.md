# A channel stayed diverged after forced failovers of both shards

- **Found by:** the simulator, after changes of its timing, and then shown on real processes.
- **Symptom:** `cascade reconcile --repair` failed with `diverged` each time, and the channel took no payment. One course needed a second forced failover, which brought back the writes that the first had discarded.
- **Cause:** The repair could displace the source's unsettled entries, and overrule the destination's outcomes, but not remove the destination's entries.
- **Fix:** The destination reverses the entries that differ from those that the source has settled (X18). A return to an abandoned log is refused while another shard has had a recovery (S8). [The design](../diverged-channels.md) has the options.
- **Test:** `TestRepairReversesEntriesThatSourceHasReplaced` and `TestShardDoesNotReturnToHistoryThatRecoveredPeerHasLeft`. On processes, `TestRepairFollowsPayersShardAfterReturnToDiscardedHistory` and `TestSecondForcedFailoverRestoresNoDiscardedPayment`.
- **Cost:** A payee can lose a credit that it has seen, which the command lists first. An inbound head has one more field. A second forced failover can need `--allow-unshared`.
- **Still open:** Discarded writes do return where nothing is refused, as the command warns. Storage cannot undo them.
