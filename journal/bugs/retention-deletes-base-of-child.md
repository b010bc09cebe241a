# The retention deleted the only backup of a split's new shard

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A new shard's first snapshot was later than `--retention`. The location then had no copy of the moved slots.
- **Cause:** Each shard pruned by its own snapshots, although a child without one is restored from its source's backup up to the fork.
- **Fix:** `findOldestRetained` keeps the last snapshot before a fork until the child, asked by the same function, no longer needs its log from the fork. That covers grandchildren, and a child that has no archive at all.
- **Rejected:** Keeping only that snapshot and the log up to the fork. Audits would report the gap behind it as damage, and try to repair it.
- **Cost:** The source keeps up to one more retention after each split, and everything for as long as the child has no snapshot. `CascadeBackupStale` fires meanwhile.
- **Test:** `TestRetentionKeepsBaseOfChildWithoutSnapshot`, `TestRetentionKeepsBaseUntilSnapshotOfChildIsOlder`, `TestRetentionKeepsBaseOfGrandchild`.
