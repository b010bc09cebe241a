# The gateway and the Go client retried a stored `EXECABORT code=STALE` without end

**Found by** a tester, which is a model. An `ATOMIC` with `BALANCE AT` of the present time got `UNCERTAIN` after 1.75 s at each repetition, and blocked the Go client for 60 s.

**Cause.** An abort took the outcome of its inner code, and `STALE` is retryable. A stored `NOPERM` likewise became `UNCERTAIN` after a lost reply. Inside a transaction, `BALANCE AT` did not wait for its time.

**Fix.** An abort is the transaction's own error, and final under a request id. A transaction waits for its latest `BALANCE AT`.

**Tests.** `TestStoredAbortIsFinal`, `TestStoredAbortEndsAtomic` and `TestTransactionWaitsForItsLatestBalanceTime`.

**Cost.** Such a transaction can wait up to 1 s, as the plain command does.
