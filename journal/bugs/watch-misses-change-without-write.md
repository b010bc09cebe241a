# WATCH missed a timeout, a settlement and a split

**Found by** testers, which are models, under the role `read_write` and without a fault. `EXEC` committed although a watched hold had timed out, or a watched payment had been refunded.
It also committed after a split had moved a watched key and another client had overwritten it on the new shard, which lost that update.

**Cause.** The watch table saw only this primary's writes to the key.

**Fix.** For a payment, a hold or an account the table keeps the `derivedState`: its status, its held amount, and whether it has expired. `EXEC` and each further `WATCH` read that again, and a difference counts as a write. A fork clears the table.
`CASCADE.WATCH` with very many keys was also precomputed, and so registered nothing; it now runs on the executor as `WATCH` does.

**Tests.** `TestWatchSeesTimeoutOfHold`, `TestWatchSeesSettlement` and `TestForkAbortsWatches`, with the mutants `state-watch` and `state-watch-fork`.

**Cost.** `WATCH` reads its keys, which were prefetched already. The table keeps up to 32 MiB of keys. A split aborts every open watch of its source.
