# A payment that got ok was pending again

**Found by** a tester, which is a model. Within 50 ms after `ok`, the payer's primary was killed and the payee's shard paused. For as long as that lasted, the retry and `HGET` said `pending`.
A reviewer, also a model, showed it without any fault: the manual's `MEMBEREQ key status ok` failed just after `ok`, and that outcome was stored.

**Cause.** The client got `ok` on the destination's receipt, 50 ms before the source stored it. Reads, retries and conditions see only what the source has stored.

**Fix.** A waiter gets any outcome only once its settlement has committed, and makes that settlement start at once. Credits that nobody waits for are still settled together after 50 ms.
A former primary cannot settle, so it ends its waits at once, and their clients ask the next. A source that has given the payer to a new shard answers `pending`, since that shard has its own record.

| Option | Verdict |
|---|---|
| Reads consult the receipts in the primary's memory | Not built. It costs no commit, but the next primary lacks them. |
| A new primary answers nothing until it has a receipt | Not built. One dead shard would stop the reads of others. |
| The reply waits for the settlement | Chosen. |

The first token of `ok` is still that of the debit, as a retry's must be. A replica that has applied only that much can show `pending` for a moment.

**Tests.** `TestOKStaysOK`, `TestFormerPrimaryEndsWaitsThatItCannotSettle` and `TestSourceReportsNoOutcomeThatItsChildLacks`. At each `ok` the simulator reads the stored status, and fails with the mutant `state-early-ok`.
Three older tests expected `ok` from a source that could not commit, which was this bug; they now expect `pending`.

**Cost.** A payment between shards takes three commits before its reply, and not two. Settlements are also more frequent: one follows another while clients wait, in place of one in 50 ms. Their effect on capacity and on many shards is not measured.
These runs of 5 s alternated on a dev cluster of two shards, on four cores of a very busy machine, with 4,000 payments/s between the shards. The new build has this release's other changes too.

| | median (ms) | p99 (ms) |
|---|---|---|
| 0.5.0 | 17.0, 11.8, 12.4 | 50.4, 29.6, 29.7 |
| With the fix | 20.9, 17.9, 18.7 | 54.5, 42.5, 42.0 |
