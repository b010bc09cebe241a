# A transaction that was retried during an import got a stored failure

- **Found by:** a tester, which is a model, when it tried to break the import's block of accounts.
- **Symptom:** The retry of an `ATOMIC` that the old system had paid got `CONFLICT`, `CONDITION` or a final `aborted` while its payer was blocked. The last was stored under the payment's key, so the import then refused that row.
- **Cause:** Only the debit looked at the block, and these failures precede it.
- **Fix:** `checkPayersAreImported` runs in the two places that store a transaction's failure. A request that succeeds pays nothing for it.
- **Captures:** A `CAPTURE` does not name its payer, and holds are not imported, so its `NOHOLD` was still stored. Blocked accounts are now listed by slot, and an unknown hold is refused while its slot has one (`TestCaptureDuringImportLeavesItsKeyUnused`).
  That costs an import two more element writes for each account. A mark for the whole shard was the alternative, but no run could know when an abandoned import's mark may go.
- **Not fixed:** Before the import opens an account, nothing tells its payments from those of an account that will never exist. A mark would only move that window to before the command starts.
  The `FROZEN` of a credit is true: its payer is not blocked, so it is no retry of an old payment, and it has moved no money.
- **Test:** `TestTransactionOfBlockedAccountStoresNoFailure`.
