# A restored store hid a shard that had reused the number of a canceled split

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After the restore, new gateways found no primary for the moved slots. Status omitted the shard, and did not name `recover-store`.
- **Cause:** The canceled split's empty list of members replaced the live one in every node's routes.
- **Fix:** Routes keep the members of a child that has slots. Status warns if a log has a fork that the store calls canceled.
- **Test:** `TestCanceledSplitOfOldStoreKeepsMembersOfShardWithSlots`.
- **Cost:** None.
