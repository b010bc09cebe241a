# Payments to a large string stopped all payments between two shards

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** 48 payments named a string of 8 MB on another shard as their payee. They and every later payment of the channel stayed `pending`, also after restarts. No log or status named the cause.
- **Cause:** A delivery was one transaction that read each payee's whole value. The executor refused it beyond 256 MiB, and the source sent the same entries again. Refunds, retries of blocked amounts, takeovers and repairs could read as much.
- **Fix:** Every call of a channel has a [budget](../step-budget.md), and a short receipt counts as progress. Status shows a destination's last refusal, and the primary logs a call that fails.
  The four kinds of retry were one transaction, so one that failed undid the others. Each now has its own.
- **Test:** `TestPaymentsToLargeValueAreDeclined`, `TestRefundsToLargeValueArePostedOnceItIsGone`, `TestBlockedAmountFollowsOthersThatSpendTheBudget`, `TestRestoreTakesSeveralTransactions`, and the mutants `X17-*`.
- **Cost:** A payment to a value of 1 MiB or more takes a delivery of its own, so a steady flow of such mistakes slows its channel.
