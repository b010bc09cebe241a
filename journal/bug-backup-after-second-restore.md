# Backups failed after a repeated restore

- **Found by:** a tester (a model), on real processes. Release 8207e64 has the bug too.
- **Symptom:** A cluster was restored, backed up, and restored again to an earlier target. In half of the cases every backup then failed until the shard passed the old sequence, and a restore returned the abandoned history.
- **Cause:** Both restores draw random epochs of one generation. A donor with the lower one answered that it was merely behind the archive, so no new generation began.
- **Fix:** The donor uses `gtid.Set.MayReach`, which knows an epoch of another origin.
- **Test:** `TestBackupContinuesAfterSecondRestoreWithLowerEpoch`.
- **Cost:** None.
- **Limit:** If the abandoned history had a forced failover, its generation is higher. The donors then look like the old voters of that failover, which a backup must not follow, so the manual asks for a new location.
