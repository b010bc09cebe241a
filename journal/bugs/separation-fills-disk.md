# The activation after an upgrade from 7024824 filled every voter's disk

- **Found by:** a tester (a model), on real processes.
- **Symptom:** With strings on 55% of each disk, all voters had no free byte 45 s after the upgrade, and refused writes and deletions for good.
- **Cause:** `runSeparation` copied all values to their own family without a look at the free space. The old copies go only with later compactions.
- **Fix:** The separation starts, and each part is copied, only if the rest takes at most half of the free space. Until it starts, flushes write each value once.
  Compactions and packing already had such checks.
- **Test:** `TestSeparationWaitsForRoom`.
- **Rejected:** delaying the activation. One small disk would keep a whole shard from the fixes that need format version 4.
- **Cost:** A node that waits keeps the layout of 7024824 for its values, and does not refill its cache after a start. Its status does not show that.
