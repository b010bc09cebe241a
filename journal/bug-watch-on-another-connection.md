# ioredis sent a transaction past its WATCH

**Found** by a tester, which is a model: default ioredis Cluster clients lost 1 to 5 increments in 8 or 9 plain switchovers.

**Cause.** ioredis routes each command by its current slot map, and does not tie `EXEC` to the connection that has the `WATCH`. It showed in two ways.

1. `WATCH` got `MOVED` and succeeded on the new primary. The reload of the map asked a node of another shard, which still named the old primary, and that one forwarded the transaction without a watch.
2. `WATCH` succeeded on the old primary, and a reload for any other reason sent the transaction to the new one.

**Fix of the first.** A connection remembers its refused `WATCH` until the next `WATCH`, `UNWATCH` or transaction. A node that cannot execute that transaction itself answers null. `TestTransactionAfterRedirectedWatchIsNotForwarded` fails without it.

**Rejected.** `MOVED` in place of null: the stale map lists only three replicas, so the library may already have closed the connection with the watch. Delaying `MOVED` until the route is published: no node knows when all others have seen it.

**The second is open.** The new primary receives a plain transaction on a connection that never sent `WATCH`, exactly as from a client that wants none. No reply of Cascade is involved, and after a crash nobody knows what was watched. The gateway avoids it, because the library then has one connection.

**Cost.** An unrelated transaction on the same slot and connection can get null once, if it follows a redirected `WATCH` without `UNWATCH`.
