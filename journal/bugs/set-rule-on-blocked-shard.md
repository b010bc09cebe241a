# `set-rule` was refused on a blocked shard

**Found** by a tester, which is a model. Under `cross_region`, 5 s after the distant region had died, five healthy voters could not be given another
rule.

**Cause.** Without commits every voter lags, and lagging voters did not count.

**Fix.** On a shard that is not writable, every reachable voter with a usable log counts for a new rule.

**Test.** `TestRuleOfBlockedShardCanChange` fails on 8207e64.

**Cost.** None.
