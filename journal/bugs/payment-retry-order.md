# A retried payment saw later writes of its pipeline

Found by a tester (a model). After lost replies, `TRANSFER p`, `DEL p` answered `EXPIRED`.

**Cause.** A lone payment was not numbered.

**Fix.** Before another kind of write, the gateway and a forwarding node number unsent payments and wait for sent ones, which can cost a round trip.

**Test.** `TestRepeatedPaymentPrecedesLaterWrite` and `TestForwardedPaymentIsNotRepeatedAfterLaterWrite`, seen to fail without the fix. The tester's case now holds on real processes.
