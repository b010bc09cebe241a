# NewPaymentID stayed in the future

Found by a tester (a model). Ids were refused after a clock's correction.

**Cause.** `uuid.NewV7` never goes back.

**Fix.** An id holds the current time and random bits.

**Test.** `TestPaymentIDFollowsClockCorrection`, seen to fail without the fix. The case was not rerun on real processes.
