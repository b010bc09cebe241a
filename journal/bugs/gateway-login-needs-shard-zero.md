# While shard 0 was down, a gateway refused an account's first login for all shards

**Found by** a tester, which is a model.

**Cause.** The gateway checked new credentials only on shard 0's voters and on its seeds, which are usually the same nodes.

**Fix.** It also asks three random voters of other shards, after the first two of shard 0.

**Test.** `TestFirstLoginNeedsNoParticularShard`.

**Cost.** None.
