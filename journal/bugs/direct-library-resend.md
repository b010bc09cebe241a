# A direct library re-sends a plain write after its primary has died

Found by a reviewer (a model), and seen in the library tests. go-redis, redis-py and ioredis re-send a command after a lost connection, so an `INCR` can apply twice.
With their defaults, most libraries also wait on a silent primary for as long as it stays silent.

**Why no node can fix the duplicate.** Take two histories. In the first, a client's `INCR k` commits, the primary dies before it replies, and the library re-sends it.
In the second, the reply leaves just before the primary dies, and the application sends another `INCR k`. The surviving nodes hold the same log in both, and receive the
same bytes on a new connection. The first needs one execution and the second two. The only difference, whether the reply left, died with the primary.

A node could answer `UNCERTAIN` in both, as the [gateway](gateway-replayed-writes.md) does from a file on its own host. It would need a digest of every plain write
in the replicated log, and would then refuse the next second of identical writes after each crash, from all clients of the shard. That was not built.
A version without digests was: after a crash, each connection's first plain writes got `UNCERTAIN`. With 200 goroutines on one go-redis client and three kills, it gave 20 errors each time and still
repeated 11, 17 and 2 writes, against 4, 4 and 0 without it, because retries arrive on pooled connections that have had their turn. It was dropped.
Refusing plain writes on direct connections is sound, but breaks programs that follow the released manual.

**Why no node can fix the wait.** A library that has no timeout reads from one socket. Only the silent host can write to it or close it.

**Fixed while the primary stays.** The argument needs the first node's death, but a reset, a library's timeout or a paused application repeated writes on a healthy primary too.
A node now keeps the gateway's history, in memory, for connections that name themselves go-redis, redis-py or ioredis, from their first plain write or transaction on. `replay_test.go` of package `server`
was seen to fail without it. The cost is an `UNCERTAIN` for a new, identical write after a reset. The throughput was not measured; a connection that only pays has no history.

**What else is fixed.** No reply or close of a live node [invites a repetition](../../docs/serving.md#refusals). `TRANSFER` and `IDEMPOTENT` are safe to repeat, and the `payments` role
allows no other cumulative write. The gateway and the Go client number their requests, and leave a silent primary at once.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
