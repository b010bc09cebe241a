# Of two conflicting operations the earlier won

**Found** by a tester, which is a model. A `drain` after a waiting `undrain` left 4 of 12 shards undrained, and sometimes exited 0.

**Cause.** Whoever wrote the layout last won. Steps start late, and a new leader starts all operations at once.

**Fix.** The store's order of acceptance decides. A step checks for a later conflicting operation before each attempt, and a later step waits for an
earlier attempt in flight.

**Test.** `TestLaterOperationWinsOverStepsThatStartLate` fails on 8207e64.

**Cost.** None.
