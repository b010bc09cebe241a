# A dead payee's shard made the Go client overload the payer's shard

**Found by** a tester, which is a model. With 1,000 payments/s to a dead shard, the median of the payments within the healthy one rose from 2 ms to 700 ms in 35 s.

**Cause.** The client repeated each pending payment every 100 ms, and a stalled channel answers at once.

**Fix.** The interval is half of the payment's age, from 100 ms to 5 s, with jitter. A payment is sent about 30 times in 60 s, instead of 600.
A later change [probes each stalled shard](../accepted-work-first.md#2-pending-payments-polled) instead, which sends far less.

**Test.** `TestPendingPaymentBacksOff`.

**Cost.** After a long outage, a call learns its result up to 5 s later. The payment itself is not delayed.
