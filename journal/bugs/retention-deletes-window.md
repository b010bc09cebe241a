# One missing object made `--retention` delete the restore window

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With one shared part absent during a backup, `--retention 720h` deleted five young snapshots and all log, and exited 0.
- **Cause:** `findOldestNeeded` saw only complete snapshots, and returned the first of them even if it was younger than the retention.
- **Fix:** Nothing is deleted unless a complete, verified snapshot is at least the retention old.
- **Test:** `TestPruneKeepsIncompleteSnapshotWithinRetention`.
- **Cost:** damaged snapshots stay for up to one more retention.
