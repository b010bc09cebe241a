# Backups failed after a repeated restore

- **Found by:** a tester (a model), on real processes. Release 8207e64 has the bug too.
- **Symptom:** A cluster was restored, backed up, and restored again to an earlier target. In half of the cases every backup then failed until the shard passed the old sequence, and a restore returned the abandoned history.
- **Cause:** Both restores draw random epochs of one generation. A donor with the lower one answered that it was merely behind the archive, so no new generation began.
- **Fix:** The donor uses `gtid.Set.MayReach`, which knows an epoch of another origin.
- **Test:** `TestBackupContinuesAfterSecondRestoreWithLowerEpoch`.
- **Cost:** None.

## After a forced failover of the abandoned cluster

- **Found by:** the developer (a model) of the first fix, who left it as a limit in the manual. A reviewer (a model) pointed out that this weakened a promise.
- **Cause:** The archive then ends in a later generation than the donors' logs. A donor sees only the archive's last position, and answers that it is behind, as an old voter of that failover must.
- **Fix:** The backup has the archive's whole GTID set. An old voter's origin is in it, and that of another restore is not (`gtid.Set.SkipsOriginOf`). A donor of the second kind counts as unable to continue the log.
- **Rejected:** making a restore start above every generation that is archived under the new cluster's ID. The restore reads only its source's location, and the new cluster may use another.
- **Test:** `TestBackupContinuesAfterRestoreToBeforeForcedFailover`, and `TestOldVoterStartsNoGenerationAfterArchivedForcedFailover` for the opposite case.
  On real processes, the backup after restore, forced failover and second restore exits with 1 before the fix. After it, a restore returns the new history.
- **Cost:** Old voters whose origin the failover's source never received look like another restore. If no member shows the new history, the backup starts a generation with theirs,
  as it already did once their log was as long as the archive. The earlier generation stays restorable, and the next current donor starts another.
