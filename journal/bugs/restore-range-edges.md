# Restore targets were wrong at the edges of a range

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With `--gtid` of the first restorable transaction, other shards stopped at the time of its snapshot. A range before a gap
  could end at epoch 0, which `restore` refused.
- **Cause:** A snapshot lacked the time of its last frame, and a summarized GTID set lacks old epochs.
- **Fix:** A donor reports that time; without it the restore asks for `--time`. A range before a gap takes its end, GTID and time, from its
  last frame.
- **Test:** `TestOtherShardsStopAtTheTimeOfTheFirstRestorableTransaction`, `TestWindowBeforeGapEndsAtItsLastFrame`.
