# Deleting payments after `DISKFULL` stopped the shard

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Each deletion added data until the log got `ENOSPC`, and all voters exited at every start. A replica with a smaller disk
  exited in the same way.
- **Cause:** Deletions were exempt from `DISKFULL` without a limit, but store their key and freed a record only once a quarter of its file
  was dead. Storage noticed a full disk only by taking its last byte.
- **Fix:** Below 40% of the reserve, deletions are refused too. The dead share for packing falls with the free space, and files are small
  enough for the reserve to hold a packed copy. A compaction that does not fit is postponed. Flushes and the log yield the last space to
  packing, and the log waits on `ENOSPC` as storage does.
- **Test:** `TestFewDeletionsFreeTheirSpaceOnAFullDisk`, `TestCompactionStartsOnlyIfItsOutputFits`, `TestPostponedCompactionStopsNoFlush`,
  `TestLogWaitsForSpace`, `TestRemovalsAreRefusedBeforeTheDiskRunsOut`, `TestExhaustedDiskRefusesRemovals`.
- **Failed attempt:** at first a compaction merely waited for room. Its backlog then stopped the flushes, and one voter lost its last space
  to a flush, so nothing could be packed. **Cost:** below 100 GiB of disk, memtables and record files are smaller. Speed was not measured.
  [A later fix](start-on-full-disk.md) covers a start on a disk without any space.
