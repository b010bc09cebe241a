# A pending payment's record expired after it had followed its payee

**Found by** a tester, which is a model. After a split, a payment got a new entry in the channel to its payee's new shard, which was down. The record expired, so the retry got `EXPIRED` while the amount was in neither balance.
The manual admitted the same for a payment whose amount is blocked.

**Cause.** Expiry stopped at the transaction that wrote the oldest unsettled entry. A rerouted entry or a takeover is younger than its record, and a blocked amount has no entry left.

**Fix.** Each channel stores the last number that was sent again. While that is unsettled, or a payment of this shard is blocked, nothing expires.
The debit's sequence in the chunk's index would be more exact, but a restore that ends inside a frame cuts chunks by those sequences, and would keep both entries.

**Tests.** `TestResentPaymentHoldsBackExpiry` and `TestBlockedPaymentHoldsBackExpiry`, with the mutants `state-resent` and `state-blocked`.

**Cost.** One small write for each entry that is sent again. A blocked amount, about which status warns, stops the expiry of its payer's shard until it has arrived. An entry that 0.5.0 has sent again has no mark.
