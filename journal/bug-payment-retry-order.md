# A retried payment saw later writes of its pipeline

Found by a tester (a model). After lost replies, `TRANSFER p`, `DEL p` answered `EXPIRED`.

**Cause.** A lone payment was not numbered.

**Fix.** Before another kind of write, the gateway numbers unsent payments and waits for sent ones, which can cost a round trip.

**Test.** `TestRepeatedPaymentPrecedesLaterWrite`: passed with the fix, not yet run without it. The tester's case now holds on real processes.
