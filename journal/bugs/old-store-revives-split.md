# Returning controllers took the spare nodes of a canceled split again and again

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** A region failover canceled a split. The home controllers returned and assigned its nodes again, which the standby erased, without end. After `recover-store --region home` the split was copying again.
- **Cause:** A group that stood by still used spare nodes. And the recovery took the child's record for current, since its waiting nodes could not contradict it.
- **Fix:** [Only the group in charge](old-store-erases-child.md) uses spare nodes. A split is current only if its source's record is too; otherwise the recovery cancels it.
- **Test:** `TestSplitOfOutdatedSourceIsNotCurrent`. The tester's case now ends with free spare nodes.
- **Cost:** None.
