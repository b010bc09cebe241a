# A promoted voter deleted its damaged storage while another voter was down

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A reader that `set-role` had made a voter removed its storage to make room for a snapshot, although the shard needed it. Writes stopped for the whole transfer.
- **Cause:** The check for other voters used the role in the cluster file at the node's start.
- **Fix:** It uses the role in the shard's view. The choice of nearby donors and the status of a starting node had the same mistake.
- **Test:** `TestPromotedVoterKeepsItsStorageWhileAnotherIsDown`.
- **Cost:** None.
