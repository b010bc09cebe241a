# A receipt that took over 2 s was ignored

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** With fsyncs of 650 ms, a shard committed its own payments, but credited 512 of 8,900 from another in 45 s.
- **Cause:** A timeout or a refusal made the source forget its unanswered deliveries. It ignored their receipts, and sent the same 256 entries again.
- **Fix:** The source remembers the deliveries that it has repeated, each with its own time, from which journals age. A timeout alone would not have done: a stalled destination refuses later deliveries before it answers the earlier one.
  The timeout follows the delay of the last receipt. Doubling it after each loss would have slowed a channel that only loses messages.
- **Test:** `TestLateReceiptsCount`, and the mutant `X17-late-receipt`. In two runs of the tester's script the credits kept up with the debits.
- **Cost:** After a slow receipt, a lost delivery is repeated after up to 10 s instead of 2 s.
