# A batch of the Go client paid after an unsent payment

- **Found by:** a tester (a model), once, on real processes. A developer (a model) reproduced it in a test.
- **Symptom:** A payment of `TransferBatch` was not executed, and later ones of its shard were. One that relied on its funds was finally declined.
- **Cause:** A write whose timeout is below the round trip is not sent, but its attempt measures the link again. The batch is submitted one request at a time, so a later one could be judged by the new, shorter round trip. The minimum lease after a late write had the same gap.
- **Fix:** No request is sent after a skipped one of its batch. [The gateway and forwarding](pipeline-skips-write.md) now share that rule.
- **Rejected:** Submitting the batch at once, which leaves the order to a coincidence of three conditions.
- **Cost:** The rest of such a batch fails too, and was certainly not executed unless an earlier attempt had sent it.
- **Test:** `TestBatchSendsNoPaymentAfterUnsentOne`, seen to fail without the fix. The tester's case was not repeated, so it may have had another cause.
