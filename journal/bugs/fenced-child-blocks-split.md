# A split waited for ever after a failed forced failover had fenced its child

- **Found by:** the simulator, in seed 3300000572 of `TestSplitPaymentSeeds`.
- **Symptom:** A joint recovery fenced the child and failed, and the source then elected by itself. The split never forked. The simulated operator was allowed to cancel it, which hid the bug.
- **Cause:** Only the record of a recovery ends a fence, and a source with a primary gets none.
- **Fix:** The split is aborted once a node of its child follows another store. The exemption in the simulator is removed.
- **Test:** `TestSplitEndsAfterFailedRecoveryHasFencedItsChild`.
- **Cost:** The copy starts again.
