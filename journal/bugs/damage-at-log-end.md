# Damage at the end of the log could pass for a torn write

A reviewer, which is a model, found this in the journal. The simulator had left the case out.

- **Cause:** Only the next sync, or a file that was synced four times a second, showed that a batch had been durable. After a power loss, a zeroed
  sector in the newest batches looked unwritten, so the voter dropped acknowledged frames and kept its vote.
- **Fix:** That file is synced after each batch, before the batch counts as synced. Syncing both at once would not do: every torn write would then look like damage.
- **Test:** The case `power loss` of `TestLossOfSyncedTailIsDamage`, and `TestFrameIsNotSyncedWithoutItsSyncPoint`. Random seeds now zero the log's end after a power loss too.
- **Cost:** Each commit waits for two fsyncs in a row instead of one. The median payment at 40,000/s took 3.8 to 4.0 ms before this fix, as on 8207e64, and [4.4 to 5.9 ms](../measurements-8207e64.md#cost-of-the-fixes) with it and the other fixes since.

A disk that ignores fsync still loses its copy without a sign.
