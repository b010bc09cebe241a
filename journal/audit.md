# Independent audit

A model that wrote none of the code read the data path (`storage`, `wal`, `datadir`, `snapshot`, `node`, `replication`,
`protocol`, `executor`, `server`, `command`, `topology`, `storemember`, `gateway`, `client`), compared its assumptions with the source
of Pebble 2.1.7 and etcd 3.7.4, and then used a dev cluster. The controller, the planner and backups were used but not read.

## Faults that were fixed

Each has a regression test.

| Fault | How it showed | Fix |
|---|---|---|
| A controller with an empty disk took the others' silence for a first start. | Wiped and started first, it rejoined etcd under its old identity. Its vote could have dropped a committed shard record. | Founding needs a majority's consent ([store client](store-client.md)). |
| The gateway relayed "not executed" from the retry of a write whose first attempt was uncertain. | By reading. A client would send the write again, and apply it twice. | It replies `-UNCERTAIN`, as the Go client does. |
| Pebble's write stalls cannot be cancelled, and it retries a failed flush forever. | With a full disk and a large batch of elements, `Close` hung in a test, so the node would not exit (D5). The existing test's batches were too small to stall. | The stalls are off. The catalog waits itself, and gives up with the engine. |
| `ZPOPMIN` passed the tombstone of every member popped before it, on the executor. | On a million members it averaged 1,346 us over 5,000 pops, and then the shard answered `-TRYAGAIN`. | See below. |
| One transaction could name an 8 MiB value 65,000 times, each read by the executor. | By reading. | A request may read 256 MiB there. |
| A node's plaintext admin listener accepted any `Host`. | By reading. With DNS rebinding, a web page could read a loopback cluster's log. | It shares the controller's check. |
| `MOVED` put brackets around an IPv6 host. | By reading. Clients split at the last colon. | No brackets. |
| The gateway exited on any accept error, such as the limit on open files. | By reading. | One accept loop, `transport.Serve`, replaces three. |
| `PING` and `ECHO` aborted a transaction. | A known difference. | They are queued, as in Valkey. |

### Tombstones at the ends of a sorted set

| Option | Verdict |
|---|---|
| Add a range deletion to each pop. | Rejected on paper: the executor's overlay ignores range deletions, and `ZREM` would not gain. |
| Store the last popped score in the header. | Rejected on paper: no gain with equal scores, or for `ZREM` of the first member. |
| Store the score and first 16 bytes of both end members, and seek the next end when one is removed. | Chosen. It adds 48 bytes to a header and one seek to such a removal. |

Afterwards four rounds of 5,000 pops took 97, 80, 89 and 101 us each, and 184 us right after 500,000 more members were popped.
These are single runs on a busy machine. [Earlier measurements](earlier-measurements.md#collections) has the alternating runs. A first comparison with one
collection of 100 suggested that large collections cost twice as much (25 against 58 us per `HSET`). That was the size of the data, not of
the collection: the difference vanished with a million members on both sides.

## Checked and found sound

- Pebble: one batch lies in one flush; `AsyncFlush` covers a large batch; filters are inherited by every level; a cancelled
  compaction is not a background error; the checkpoint follows a flush under the commit lock.
- etcd: a progress reply never precedes an undelivered event; hedged swaps compare revisions.
- Files: every new name and rename is followed by a sync of its directory, and no failed sync is retried. A primary whose
  writes began to fail under load (a file size limit) exited, and another voter took over.
- A value of 8 MiB read back intact from a reader three hops from the primary. Transactions of about 24 MiB caused no failover, and all 8 replicas applied them.
- A binary built with the race detector ran 120 s of churn (6 failures, 4 switchovers) beside collection commands and `WATCH`. It reported no race, and all 183,000 payments verified.
- About 110 invocations of the command line with bad arguments gave no panic and no hang.
- An HTTP `POST` to the client port executes nothing.

## Left open

| Finding | Why it stays |
|---|---|
| Storage orders keys by unseeded XXH3. A client that chooses colliding keys slows their lookups, though answers stay right. | A seed must be the same on every replica, since `SCAN` cursors are. That changes the format. |
| A member added far below a sorted set's first one and then popped passes the tombstones in between, as does `HGETALL` after many `HDEL`. | Only compaction removes them. |
| A lookup reads its whole bucket, so a key next to an 8 MiB value pays for it. | Payments and balances are small. |
| A read that names more than 32 MiB of values gets `-OOM`, even `EXISTS`. | The prefetch is what bounds its cost. |
| A `ZADD` of 32,000 long members occupies the executor for about a second. | Only 64 members of a request are prefetched. |
| A `WATCH` that was redirected makes that connection's next `EXEC` reply null. | It is the safe outcome if the `EXEC` was pipelined behind it. |
| `remove-node` and `replace-node` succeed for an unknown node, so a misspelling passes. | It made them safe to repeat. They [now refuse it](following-the-manual.md). |
| etcd sends no progress reply until the store has a revision after a watch's start. With no writer at all, watches reconnect every 2 s. | No event is lost, and every primary writes each second. |
| Without TLS, etcd's peer port has no `Host` check. | It is etcd's listener. Plaintext is the default only on loopback. |
