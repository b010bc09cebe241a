# A repair paid a leg again that a retry had paid

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A forced failover lost an `ATOMIC` with a payment to another shard and a fee within the payer's. The application sent both again as `TRANSFER`s, and the fee needed no stopped channel. After `reconcile --repair`, which exited 0, the fee had been paid twice.
- **Cause:** The restore of a group debited every leg that it did not find displaced or held. It took a paid record of the same payment for a key in use. The simulator only ever repeated whole requests.
- **Fix:** `restoreLeg` asks for the key's present state, and debits only a leg that is absent, declined or refunded.
  Skipping alone was not enough: a retry to a third shard can be pending at the repair and refunded afterwards, which would leave the `ATOMIC` half paid. The group keeps its list of legs, waits for that outcome, and then debits a refunded leg itself.
  Making the repair wait instead would have let a dead third shard keep an unrelated channel stopped.
  The first version never woke a waiting group that held no leg, because the dispatcher went by the count of held legs. The survey now looks for waiting groups.
  A retry of the whole `ATOMIC` beside such a leg also stored `CONFLICT`, which outlived the repair. It now gets `cause=channel` before the repair and `pending` after it.
- **Test:** `TestRepairSkipsLegsThatRetriesHavePaid`, `TestRestoredGroupPaysALegWhoseRetryIsRefunded` and `TestLegRetrySeeds`, whose seed 12 catches the mutant `restore-repeats-retried-leg`. The seeds retry no leg that would be refunded.
- **Cost:** A restored group stays pending while the retry of one of its legs is. The repair overrides a retry's decline or refund, as it does a deposed primary's. No format changes.
- **Second find:** A tester of this fix, which is a model, deleted the retry's record before the repair, or let it expire, and the leg was paid twice.
  A digest does not say whether it replaced a payment or a decline. The repair now skips such a leg and names it, so the retry's final answer stands in both cases.
  The price is that a retry's decline is no longer overridden once its record is gone, which leaves that leg to the operator. A leg that its destination has credited is debited all the same.
  `TestRepairSkipsRetriedLegWhoseRecordIsDeleted` and `TestRepairDebitsCreditedLegWhoseKeyHasDigest` show both.
- **Still open:** A `uuidv7` id expires without a digest, so a retried leg looks like one that nobody has retried. Skipping those would halve the `ATOMIC`s of every late repair.
  It needs a repair later than `payment_retention`, between shards that had no payment in the surviving history. A fix must stop expiry after a forced failover until every other shard has answered, with or without a channel.
