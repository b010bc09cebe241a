# After a failover the gateway answered `pending` at once

**Found by** a tester, which is a model: over 100 such replies in five failovers, the quickest after 34 ms, although the payee's shard was healthy.

**Cause.** A payment before another write is numbered. Its session stored the provisional reply, and the retry got those bytes without a wait for the credit.

**Fix.** The retry of a numbered payment or `ATOMIC` whose stored reply is `pending` asks the payment's record. So does a request with an id whose reply was too large for the session.

**Test.** `TestRetryOfNumberedPaymentWaitsForItsCredit`.

**Cost.** None.
