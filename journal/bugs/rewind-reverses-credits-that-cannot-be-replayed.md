# A rewind reversed valid credits that the source could no longer replay

- **Found by:** a reviewer, which is a model, by reading. No release has the bug.
- **Symptom:** The repair of a [diverged channel](../diverged-channels.md) took back credits that both ends had, and then failed because the source's journal had expired. Those payees stayed without their money.
- **Cause:** A rewind removes whole batches of the destination's journal. The comparison had read the source's journal only around the first difference, and not from the start of that batch.
- **Fix:** `Reader.Reverse` finds the start of the batch, and reads the source's journal from there before it reverses anything.
- **Test:** `TestRewindNeedsSourceJournalOfItsOldestBatch`, and the mutant `X18-expired-replay`.
- **Cost:** A logarithmic number of local journal reads, and one from the source. Such a channel stays stopped and needs a restore, like any whose lost entries have expired.
- **Still open:** The journal can expire between that read and the replay, for example if the repair is interrupted.
