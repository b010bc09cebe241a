# Slow disks stopped all payments of a shard with accounts (partly open)

- **Found by:** a tester, which is a model. Release 0.5.0 has it too.
- **Symptom:** With fsyncs of 1.6 or 2 s, a connection that repeated one `TRANSFER` got no result in 45 s. With plain balances it got one every 4.2 s. With 800 ms, the Go client and the gateway got none either.
- **Cause:** After each stall the executor first writes the ledger's clock. A retry writes nothing, but its reply waited for that frame, which stalled as the first attempt's had.
- **Fix:** A queued `TRANSFER` whose key has a record reads no hold, so it runs before that frame. The tester's script now gets a result every 8 s.
- **Open:** Any other request still follows the clock's frame, and so takes four fsyncs. At 800 ms the Go client and the gateway still got no result in 30 s, probably because they need a write before their retries. A retry of an `ATOMIC`, `HOLD` or `CAPTURE` waits as before.
- **Not built:** One frame for the clock and the waiting requests. A request that arrives just after the stall would still follow it, so the clock would also have to wait for a request.
- **Tests:** `TestRetryAfterStallDoesNotWaitForLedgerClock`. `TestWriteAfterStallSharesFrameOfLedgerClock` is an expected failure.
- **Cost:** After a stall, one read on the executor's goroutine for each queued `TRANSFER`.
