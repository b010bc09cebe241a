# A split removed the only remote copy of the moved slots

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The new shard's remote nodes died before they had copied. The split forked despite `max_region_lag`, and the source deleted the keys from its own remote replicas. The loss of the home region then took their whole history.
- **Cause:** The fork did without any relay or reader that was down.
- **Fix:** The fork needs a copy in each region, and the source deletes nothing until the child has current nodes in each (H9). See [the design](../split-copies.md).
- **Test:** `TestForkNeedsCopyInEachRegion`, `TestSourceKeepsItsCopyUntilEachRegionHasTheChild`, and the simulator's check H9.
- **Cost:** A split waits while all its nodes in a region are down. The source's log grows while a region lags after the fork.
