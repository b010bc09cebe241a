# A store that lacked a forced failover left two primaries

**Found** by a tester, which is a model. Both acknowledged writes, status published the old one, and `recover-store` found nothing to change.

**Cause.** Only nodes that the outdated layout called voters could contradict the record.

**Fix.** Any node with a history that the record does not know makes status ask for a recovery, which continues from the latest generation. Voters
that hear of a later generation fence themselves. So a `recover-store` that reaches only such voters is refused, which is right: they are not the
shard.

**Test.** `TestStoreWithoutForcedFailoverLeavesOnePrimary` and `TestReaderOfLaterGenerationContradictsTheStore` fail on 8207e64.

**Cost.** None.
