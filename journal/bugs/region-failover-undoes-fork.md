# A region failover canceled a split that had forked

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** A split forked while the other region was cut off, and the home region was then lost with the store. `failover-region` gave all slots to the source. When the home region returned, the canceled shard elected and took its slots back, without the payments since.
- **Cause:** Without the store nobody knew the slots, and `--confirm-stopped` let the recovery cancel the split. A stop is not permanent, and slot maps only merge.
- **Fix:** The routes carry the whole split from its start. The recovery imposes the fork, cancels only on evidence, or refuses. See [the design](../split-copies.md).
- **Test:** `TestRegionFailoverImposesForkThatOnlyLostNodesKnow`, `TestRegionFailoverCancelsSplitOnlyOnceRegionProvesEmpty`, `TestRecoveryWithoutStoreUndoesNoFork`, and the mutant `H6-canceled-without-store`.
- **Cost:** Such a failover may finish a split that had only copied, and is refused in more cases. `routes/N/source` has one more field, which release 0.5.0 ignores.
