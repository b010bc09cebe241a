# A failover turned a stored error into UNCERTAIN

Found by a tester (a model). A failed `IDEMPOTENT` whose reply was lost got `UNCERTAIN`.

**Cause.** Every failure of an unnumbered retry counted as unstored.

**Fix.** Behind an accepted fence, the failure of an idempotent write is its result. A stored `NOPERM` still becomes `UNCERTAIN`.

**Test.** `TestStoredErrorSurvivesLostReply`: passed with the fix, not yet run without it. The tester's case now holds on real processes.
