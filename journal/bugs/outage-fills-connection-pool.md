# One shard's outage delayed the payments of all, through a gateway

**Found by** a developer (a model), who stopped one of eight shards for 5 s. With go-redis and a pool of 80, the median of the other shards' payments rose from 3 ms to 815 ms.

**Cause.** Each request to the silent shard kept a connection of the pool for 1.75 s, however long the outage had lasted.

**Fix.** After 1.75 s of silence, eight clients at a time keep the whole timeout, and the others get their error after 250 ms. The first 1.75 s can still fill a pool: [the numbers](../accepted-work-first.md#one-stalled-shard).

**Test.** `TestLongOutageOccupiesFewConnections`. The first version broke `TestNoWriteFailsWhenLinkBecomesSlow`, because it took a primary that only refused late attempts for silent.

**Cost.** More requests fail near the end of an outage that exceeds the timeout.
