# An oversized wrapper key made the next request panic the primary

**Found by** a tester (a model): `WITHGTID KEY TRANSFER ...` with a key of 1.1 MiB, and then any `GET`.

**Cause.** The wrapper's key had no limit, so a lone `TRANSFER` could become a background request. Its second prefetch left indexes in the pooled group, which `Reset` kept.

**Fix.** The key has the limit of keys, and `clearPrefetched` drops the indexes.

**Tests.** `TestWrapperKeyHasTheLimitOfKeys` and `TestResetGroupHasNoDeferredReads`. The tester's script passes.

**Cost.** A wrapper's key of over 4 KiB is refused.
