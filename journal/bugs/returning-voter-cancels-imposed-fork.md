# One returning voter let a region failover cancel an imposed fork

- **Found by:** a tester, which is a model, on real processes, against [the previous fix](abandoned-child-takes-slots.md).
- **Symptom:** West failed over, imposed a fork, and was lost. East returned with one voter of the home region, and canceled the split without consent. West's new shard then returned and executed an acknowledged payment again, in both runs.
- **Cause:** A region with one reachable node did not count as lost, although that node had been down during west's failover.
- **Fix:** An empty region proves that there was no fork only if all unreachable nodes of the source are in one region.
- **Rejected:** Counting a region from two unreachable nodes on. One survivor is enough for a forced failover.
- **Test:** `TestRecoveryWithoutStoreUndoesNoFork`. The tester's case is now refused.
- **Cost:** During a split's copy, a region failover without the store also needs `--allow-unshared` while one node of the source is down in a second region.
- **What remains:** This is the third fix of this kind. Only [fencing the returning shard](abandoned-child-takes-slots.md) would end it.
