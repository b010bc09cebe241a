# A transaction that was retried during an import got a stored failure

- **Found by:** a tester, which is a model, when it tried to break the import's block of accounts.
- **Symptom:** The retry of an `ATOMIC` that the old system had paid got `CONFLICT`, `CONDITION` or a final `aborted` while its payer was blocked. The last was stored under the payment's key, so the import then refused that row.
- **Cause:** Only the debit looked at the block, and these failures precede it.
- **Fix:** `checkPayersAreImported` runs in the two places that store a transaction's failure. A request that succeeds pays nothing for it.
- **Not fixed:** A `CAPTURE` does not name its payer, and holds are not imported, so its `NOHOLD` is still stored.
- **Test:** `TestTransactionOfBlockedAccountStoresNoFailure`.
