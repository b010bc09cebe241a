# `inspect --shard` omitted lost payments in a quarantined log

- **Found by:** two testers (models). One suspected it, and the other showed it on real processes.
- **Symptom:** After a forced failover, the only old voter with a disk returned with a damaged manifest. The command listed 0 of 20 lost payments, and exited with 0.
- **Cause:** The refill quarantined the intact log as corrupt, and the audit read only errant entries. A refill that a recovery abandons does the same.
- **Fix:** The [refill](refill-fetches-twice.md) keeps such a log as errant. The audit also reads each corrupt entry whose log a later recovery has cut, and fails if damage hides the end of one that precedes a recovery.
- **Test:** `TestRefillKeepsLogOfLostBranchForAudit`, `TestAuditListsLostFramesOfAbandonedRefill`.
- **Cost:** None.
