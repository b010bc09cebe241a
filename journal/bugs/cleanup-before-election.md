# The source deleted the moved keys before the new shard had a primary

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With the new shard's voters cut off from each other, the source deleted all moved balances.
- **Cause:** It tested for a primary in the merged routes, which name the expected primary of every shard that has slots. The simulator's cleanup did not wait at all.
- **Fix:** It waits for a published epoch, and for the controller to detach the child. The simulator uses the same function.
- **Test:** The mutant `H9-cleanup-before-election`. The tester's case now keeps all balances.
- **Cost:** The cleanup needs a controller.
- **Same area:** A node that was down when `routes/N/source` was deleted kept that key from its saved routes for ever, and with it its log. That would now have stopped the cleanup too.
  A complete read of the routes drops it: `TestCompleteReadDropsSourceOfDetachedChild`. This was found by reading.
