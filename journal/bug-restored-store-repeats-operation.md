# A restored store repeated a canceled operation

**Found** by a tester, which is a model. A replacement that had been canceled ran again from a copy of the store, and removed its node.

**Cause.** A cancellation changed nothing that nodes see, so the copy seemed current.

**Fix.** An operation that ends without success raises its shards' layout revisions, which makes nodes refuse older copies. A step changes nothing
once a recovery has replaced the store identity that it was planned with.

**Test.** `TestRestoredStoreDoesNotRepeatCanceledOperation` fails on 8207e64.

**Cost.** One write for each unfinished shard.
