# A retry during an import paid twice

Found by a tester, which is a model. The retry arrived after its account was opened and before its row was stored. It got `ok`, and closed both histories.

**Cause.** An account was payable from the import's first step.

**Fix.** An import with payments blocks its accounts until all rows are stored. A debit or hold gets `UNCERTAIN cause=import`, and nothing is stored. [The design](../import-export.md#blocked-accounts) has the options.

**Test.** `TestBlockedAccountStoresNoOutcomeOfADebit`, `TestImportedHistory`.

**Cost.** Two flags of format version 6, and two more requests for each account. A credit to a blocked account is declined. A retry that arrives before its account is opened still gets a final `NOACCOUNT`; the import then names that row.
