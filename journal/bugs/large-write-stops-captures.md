# Any large write stopped all captures and releases of its shard

**Found by** a tester, which is a model, without a fault. Beside one `ZADD` of 30,000 members in another slot, `CAPTURE` and `RELEASE` waited 1.8 to 2.3 s. One `ATOMIC` of 8,000 `SCAN`s stopped them for over 100 s.

**Causes.** These commands do not name their payer, so they conflicted with every precomputed write. And only collections counted towards a request's limit of visited elements.

**Fix.** The payer is in the hold's slot, so they wait only for a large write of that slot or of their `to_key`. `SCAN`, `CASCADE.EXPORT` and `STATEMENT` count their work, and refuse to start once a transaction has exceeded the limit.
Settlements got [their own fix](payments-wait-behind-refund.md).

**Tests.** `TestCaptureAndReleasePassLargeWriteOfOtherSlot` and `TestTransactionLimitsItsScansAndStatements`, each with a mutant.

**Cost.** A transaction that scans over 100,000 keys or lines in several commands gets an error.
