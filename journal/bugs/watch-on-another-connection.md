# ioredis sent a transaction past its WATCH

**Found** by a tester, which is a model: default ioredis Cluster clients lost 1 to 5 increments in 8 or 9 plain switchovers.

**Cause.** ioredis routes each command by its current slot map, and does not tie `EXEC` to the connection that has the `WATCH`. It showed in two ways.

1. `WATCH` got `MOVED` and succeeded on the new primary. The reload of the map asked a node of another shard, which still named the old primary, and that one forwarded the transaction without a watch.
2. `WATCH` succeeded on the old primary, and a reload for any other reason sent the transaction to the new one.

**Fix of the first.** A connection remembers its refused `WATCH` until the next `WATCH`, `UNWATCH` or transaction. A node that cannot execute that transaction itself answers null. `TestTransactionAfterRedirectedWatchIsNotForwarded` fails without it.

**Rejected.** `MOVED` in place of null: the stale map lists only three replicas, so the library may already have closed the connection with the watch. Delaying `MOVED` until the route is published: no node knows when all others have seen it.

**Fix of the second.** It was first left open, because the new primary receives a plain transaction, and after a crash nobody knows what was watched. Two facts were overlooked: ioredis
names itself with `CLIENT SETINFO`, and it has one connection to a node, so only a connection's first transaction can rely on a watch elsewhere.

- An account's first `WATCH` with ioredis commits a marker. For 20 minutes, the primary of any later epoch executes no first transaction of that account's ioredis connections. Linux gives up on a silent primary after 15.
- ioredis's transactions are redirected, not forwarded, because only the primary's own connection can check that. So are that connection's other requests: a tester saw pipelines half forwarded for 2 s.
- A connection that ends with a watch has the same effect for a minute, as in the [gateway](gateway-replayed-writes.md). A reset or a stale topology reply lost the watch without any change of primary. At first any close counted for the whole shard, and a tester's job that exited after `WATCH` failed ten later ones. A close without a reset now counts only for the watched slots; it looks the same as that reload.

The reply is an error unless the connection has a watch: an application that sent none would ignore null. It was first `UNAVAILABLE`, and a tester found that 57 of 99 such payments had moved money: the library was re-sending a committed transaction. It is now `UNCERTAIN`, unless the transaction only reads or the gateway's records exclude that. With a watch the transaction aborts too, because the first of two `WATCH` commands may be the lost one.

**Rejected.** Refusing `WATCH` from direct ioredis is complete, but stops programs that follow the released manual. Without the marker, every user of ioredis transactions would get an error at each switchover.
A marker for each slot misses a watch on another slot of the shard. Without a time limit, a program that connects for one transaction would never succeed.

**redis-py.** A tester then lost updates with its `RedisCluster`, at a crash of the primary and at a restart of the gateway. It repeats `MULTI` on any pooled connection, whose check another thread had used up.
Only a transaction without `WATCH` now uses up that check. Where the lost connection's keys are known, on the gateway or on the same node, every such transaction on them is refused for a minute (`TestOtherCallerOfPooledConnectionUsesUpNoCheck`).
A tester's watcher then stopped an account's payments for 61 s by exiting, and refusing them only once for each connection let a watched payment commit in 12 of 12 runs. They are now refused for the 15 s of redis-py's retries (`TestExitOfWatchingClientFailsPaymentsOnlyWhileLibraryRetries`).
A new primary did not know the keys, so a second thread's retry on the same connection still passed. Refusing all such transactions, or those on recently watched keys, would stop an application's plain ones after each routine switchover.

**What remained** is in [a later entry](watch-guard-gaps.md).

**Test.** `detachedwatch_test.go` of package `server`, and `TestIORedisSendsNoTransactionPastItsWatch` with the real library, seen to fail without the fix.
`TestDirectLibrariesRepeatNoWriteAndDropNoWatchAtSwitchovers` runs all five libraries. It showed that a node client of node-redis never follows `MOVED`, so its driver sends a cluster command after that error.

**Cost.** One error or abort for each such connection after a change of primary. An unrelated transaction on the same slot and connection can get null once, if it follows a redirected `WATCH` without `UNWATCH`.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
