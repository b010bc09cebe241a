# A failover turned a stored error into UNCERTAIN

Found by a tester (a model). A failed `IDEMPOTENT` whose reply was lost got `UNCERTAIN`.

**Cause.** Every failure of an unnumbered retry counted as unstored.

**Fix.** Behind an accepted fence, the failure of an idempotent write is its result. A stored `NOPERM` still becomes `UNCERTAIN`.

**Test.** `TestStoredErrorSurvivesLostReply`, seen to fail without the fix. The tester's case now holds on real processes.
