# Transactions still passed a lost WATCH, and its guard stopped payments

**Found by** testers and a developer (models), in what [the first fix](watch-on-another-connection.md) had left. The numbers are from real processes and libraries.

| How it showed | Cause | Fix |
|---|---|---|
| 14 threads of one `RedisCluster`: 6 transactions passed their watch in 4 crashes of the primary. Now none in 19. | The first transaction on a pooled connection used up its check. | After an error, the library sends `UNWATCH` exactly if the caller had a watch, even a lost one (read in 6.4, 7.1 and 7.4). That `UNWATCH` restores the check. A caller without a watch still uses it up, so the shard also stores recently watched keys. |
| A watcher's exit failed a payment 144 times, for 14.8 s. Now once, for 0.1 s. | Nothing told the application's retry from the library's. | Any request but `UNWATCH` after the error proves that a caller without a watch has asked for this payment. Its retry executes. |
| ioredis 5.4 overwrote a write after any lost connection, with default settings. | It sends no name. | Its ready check, `info` in lower case at the end of the handshake, identifies it. A wrong match only adds refusals. |
| A proxy closed only the client's side, and ioredis overwrote a write. | The first connection looked open. | A newer connection's transaction on a watched key waits up to 1 s for the watcher's next request. Without one it is checked against that watch. |
| A `WATCH` on a primary of release 8207e64 was passed at the upgrade. | That build stores no marker. | A primary that is elected before format version 4 treats every account as marked for a minute. |
| By reading: redis-py passed if it wrote another key than it watched, or sent a second `WATCH`; a connection was checked only once in its life; a former primary forwarded its transaction unchecked. | | Its slot is recorded too, each lost watch has its own check, and a watching account's transactions are redirected. |
| A tester's payment passed a watched key that it does not name, 6 of 6 times, beside a second thread and after a gateway's restart. | Only named keys were compared. | For 15 s the whole slot is, and after a change of primary for payments. |
| A tester's second `watch()` after a crash hid the loss of the first, 6 of 6 times. | A transaction with any watch was trusted. | Each connection's first one aborts. |
| A tester's `transaction()` paid twice across a gateway's kill. | Only its last `WATCH` was remembered, which depended on the data. | The first is. |
| A gateway's restart failed a tester's go-redis transactions for 61 s. | It closes a connection after the refusal, so each retry was a first transaction. | It is exempt, because it never leaves the connection of a `WATCH`. |
| By reading: the 20 minutes began again after each stall of the primary. | They counted from the interpreter's first call. | They count from the promotion. |

**Leads that were no bugs.** The markers need no format gate. With 300 of them, mixed clusters and rollbacks to 8207e64 and 7024824 passed `cascade verify`; the feed of 7024824 shows each as a change without writes.
A read-only account stores its one marker of 11 bytes, because its transactions rely on `WATCH` too. It stores no keys.

**Rejected.**

- Trusting an orderly close. `Connection.disconnect` of redis-py, which follows a timeout, and a proxy that drops a connection both send the same FIN as a process that exits.
- Answering a suspect transaction with `MOVED`, which redis-py turns into `WatchError` only for a watcher. The application would then repeat a transaction that may have committed.
- A keepalive probe of the silent connection. A proxy answers it, and so does a closed socket whose FIN was lost.
- Deleting the account's marker after `EXEC`. If that reply is lost, the library sends the committed transaction again without its watch.

**What remains.** The server receives `MULTI` to `EXEC` on a connection without a watch, byte for byte what a caller without one sends, and it must execute those. Each guard therefore needs other evidence,
and refuses only as far as that reaches. There is none if the library hides its identity. A transaction that names no watched key, or comes arbitrarily late, matches every transaction of its account,
and so does one on a pooled connection that is older than a silent watcher's last request. A caller that sends an identical transaction without a watch exempts the watcher's too.
Refusing a whole slot for 15 s is possible after every worker's exit, and for other writes after every switchover. It is not done: a ledger's book is one slot, and a plain write cannot be retried after `UNCERTAIN`.
A gateway does not see other gateways' writes, so it cannot tell whether a silent watch is intact. It leaves loopback connections alone, whose end only a local proxy can hide, so that a slow watcher fails no healthy client there.

A tester (a model) then showed more losses with several threads of redis-py. [Their fix](pooled-watch.md) also refuses whole slots.

**Tests.** `lostwatch_test.go` of packages `server` and `gateway`. Each was seen to fail without the fix.

**Cost.** A direct `WATCH` of redis-py writes to the log, once in 30 s for a key, and an account's keys take at most 2 MiB. After a watcher's exit each connection of redis-py fails one transaction on that slot.
For 15 s after a change of primary, its plain transactions on recently watched keys fail once each, as do payments on those slots, and all on a watched slot after a reset or a gateway's restart. Until format version 4 is active, a change of primary fails one transaction on each direct connection of both libraries.
A new connection's first transaction can wait 1 s beside a slow watcher of its key. Speed was not measured.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
