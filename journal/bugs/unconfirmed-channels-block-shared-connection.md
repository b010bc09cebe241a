# Payments to dead shards stalled all clients of a gateway

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** Shard 0 had had a forced failover, and three other shards were down. One payment to each of those delayed another client's payment within shard 0 by 2.8 s, and it then failed.
- **Cause:** A payment waits in its connection for the first receipt of an unconfirmed channel. That second began with the first payment to each shard, so the waits added up, and it began again every 30 s.
- **Fix:** A shard whose primary does not answer is awaited only in the second after this primary has started, or the routes have named another for that shard. Those that answer share one wait.
  Not waiting at all on a shared connection would fail the first payments of a new cluster.
- **Test:** `TestNoPaymentWaitsForAShardThatStaysDown`.
- **Cost:** None. Other clients can still wait during the first second of a primary.
