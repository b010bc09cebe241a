# Routes for every node, without shards times nodes

**Problem.** Every node watched every shard's routes in the store, and after a client's `CLUSTER SLOTS` it asked a voter of every shard. A tester (a model) extrapolated 2.9 million watch events for
a zone's drain at 256 shards of 29 nodes, and 1.9 million connections between shards.

| Option | Verdict |
|---|---|
| Fetch on demand | The first `CLUSTER SLOTS` after a failover would be stale or slow, and some libraries never ask again. |
| The controllers send batches | The load stays on three processes, and it does nothing for the verification, which exists for their absence. |
| The primary passes routes down the tree | The new primary would take 28 subscriptions at a failover. Heartbeats and frames would share their streams with a table of megabytes. |
| One voter of each shard | Hosts hold the same voter of many shards, so the loss of one would leave many shards with stale routes for a timeout, just when routes change. |
| Two voters, both followed at once | Chosen: the first and the last by id. A node takes whichever has the higher revision of the store. |

Nobody elects them. A node tries the voters in order, and one watches the store for as long as anyone follows it. A node without a source watches the store and verifies by itself, so the worst case is the old cost.
It leaves a source that has lost the store only if it has not lost that itself, or an outage of the store would make every node its own source. A source passes on only what it has seen itself, so no error can circulate between the two.

A node that subscribes sends a hash of each shard's members, and gets only the lists that differ. Otherwise the loss of a zone would make each replacement source send the whole table 28 times.
The pause after a batch is 4 ms for each shard, up to 250 ms, so a small cluster sees almost no added delay. A cluster of one shard uses no source.

**What remains.** Watch events and connections grow with the square of the shard count, as the channels between primaries do. Each node still holds the whole table, and each change still reaches every node, but in
at most eight messages a second. A voter can now mislead its own shard's members about other shards. It could already become their primary.

**Result.** [performance.md](../docs/performance.md#discovery) has one run at 8 shards of 8 nodes, where the expected gain is a factor of 4: connections fell by 4.3, and watch events by 2.3, since those of a node's own shard remain.
An earlier run at 12 shards of 8 had 1,070 and 260 connections. With 29 nodes the factor would be 14.5, which was not measured.
`TestTwoVotersWatchAndVerifyForTheirShard` checks the counts for one such shard among 64, on a fake clock.
