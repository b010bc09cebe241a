# A restore runs a postponed separation and fills the disk

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A shard of 7024824 with strings on 60% of each disk was upgraded, backed up, and restored to disks of the same size. Three of four restores ended with `ENOSPC`.
- **Cause:** `stageLog` opened storage without `GetAvailableSize` or `DiskSize`, so the [separation](separation-fills-disk.md) and compactions had no limit.
- **Fix:** The restore passes both options, as a node does. No other program opens storage for writing.
- **Test:** `TestRestoreKeepsSeparationPostponed`.
- **Cost:** A restore to a small disk flushes more often. Speed was not measured.
