# Removed old voters were not fenced after the authority was replaced

**Found** by a tester, which is a model, on release 0.5.0. After `failover-region`, `remove-node` and the documented replacement of the authority, the old voters started, elected a primary and acknowledged about 250 payments, although they reached every survivor.

**Cause.** Only a signed recovery fences a removed voter. It was signed once, and no node could verify it without the old authority.

**Fix.** The leading controller signs the stored statements again if another authority has issued its own certificate, and nodes take the store's signature for the history that they know. It signs the old statement, and not the record, which voters can write.

**Test.** `TestRemovedVotersAreFencedUnderNewAuthority` with real processes, and `TestRenewedSignatureOutlivesAuthority`.

**Cost.** The leader parses two certificates for each shard every second.
