# The retry of a paid `ATOMIC` answered `CONDITION`

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A forced failover kept the log of a deposed primary that had found a condition false, and lost the successor that had paid the same request. After the repair both balances had the payment, and the retry said that nothing was executed.
- **Cause:** A stored error gave way only if a repair had overridden a payment's decline. A false condition stores none.
- **Fix:** Paid records of a later generation overrule a stored error. While a channel of the request is stopped, a stored error is answered with `cause=channel`, as a decline is.
- **Test:** `TestRestoreOverridesTheFalseConditionOfADeposedPrimary`, and the mutant `stored-error-outlives-repair`.
- **Cost:** After a forced failover, the retry of a failed `ATOMIC` with a payee on another shard has no final answer until that channel is open.
