# Payments between accounts take twice the filter memory (open)

**Found by** a tester, which is a model. With `payment_ids: any`, a payment between accounts in two slots takes about 4 bytes of filters for ever, and one between plain balances 2.

**Cause.** The details of a statement's line and its pages are records. With those ids every record keeps its filter entry, and later its digest.

**Not fixed.** Their keys end in a time already, so they could be timed records under any setting. These designs were considered, and none was built.

| Option | Why not |
|---|---|
| Always write them as timed records | The time horizon would then advance under `any`. It refuses every absent key that ends in an older UUIDv7, so a new payment with such an id would get `EXPIRED`. |
| The same, with a stored mark that the shard has never had a timed payment, which exempts payments from the horizon | The first timed payment must delete the mark, and a mistake there pays twice. An `EXPIRED` under `uuidv7` writes nothing, so a return to `any` would make that key usable again. The feed's `expire_payment_ids`, imports and repairs read the horizon too. |
| A second time horizon, for statements only | It is the clean design, but needs a third family of runs in storage, and a new kind of write in the log and in backups. |

**Test.** `TestPaymentBetweenAccountsTakesOneFilterEntry` is an expected failure.
