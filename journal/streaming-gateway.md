# The streaming gateway

## The problem

The gateway finished each batch before it read again. One TLS connection carried 11,000 to 21,000 payments a second, a client that wrote
its whole pipeline first deadlocked, and a disconnect went unseen, so abandoned writes ran after an outage. It retried for a minute, while
go-redis re-sends after 5 s: one `HINCRBY 100` stored 200 in an outage of 6 s. The Go client had a second retry policy that disagreed with it.

Both now use `routing.Stream`, as does a forwarding node. All figures below are from a 32-core virtual machine whose other cores were
saturated. The same binary varied by a factor of two within a quarter of an hour, so compare only within a row or column.

| One pipelined TLS connection, `small` cluster and gateway on 8 cores | Before | After |
|---|---|---|
| First series, payments a second | 21,100; 18,100; 20,800 | 155,700; 155,000; 131,500 |
| Second series | 10,900; 10,800; 11,600 | 82,900; 74,800; 90,900 |
| Third series, while other work stalled the disk | 3,200; 18,100; 13,600 | 114,700; 19,800; 110,300 |

## Outages

- Answering `CLUSTERDOWN` looked safe, since the request had not executed. But go-redis repeats a whole pipeline whose first
  reply is retryable, including what another shard has executed. Pipelined requests get `UNAVAILABLE`.
- Re-sending into an outage keeps a request in a node's queue nearly all the time, so every timeout would be `UNCERTAIN` and a
  departed client's write could still run. After a failure the stream sends one read, and holds the rest until that succeeds.
- A deadline from a request's arrival would fail a healthy client that reads 4 GB. It runs from the shard's last reply to that client.
- Treating the end of input as a departure would break `echo INCR a | nc`. It shortens the timeout to 100 ms.

## Large replies

A shared connection cannot wait for one client, and a reply's size is unknown in advance. The first large reply retires the connection, and sends that
client's later reads to one of its own, which applies back-pressure. With an 8 MB value, another client's `INCR` and `GET` waited at most
9 to 36 ms beside 512 unread `GET`s. With 2,000 clients that each left one unread, the gateway peaked at 314 MB. That was 848 MB until replies were allocated at their announced size.

In that test the requests that were already queued behind the 2,000 still time out once. Moving every waiting read to a connection of its
own was worse: 2,000 connections put the node under memory pressure, and the other client failed for 15 s, not 2. It was removed.

## Processor time

The target was 16 µs for an unpipelined payment, and it is missed. 1,000 connections, four mock shards with TLS, the gateway on three cores; µs a payment:

| Design, each added to the one above | 40,000/s, first series | 40,000/s, second series | 20,000/s |
|---|---|---|---|
| A C program that echoes through epoll (the floor) | 14, 14 | 14, 10 | |
| The previous gateway | 47, 48 | 47, 48, 39 | 71, 78 |
| Streaming, with two goroutines a client | 47, 48 | | |
| The event loop | 44, 45 | | |
| Writes to a busy primary 0.8 ms apart | 42, 40 | 39, 42, 30 | 55, 59 |
| One allocation for a connection's parts; pooled calls | | 39, 38, 32 | 63, 64 |

Pacing also cut the primary's reads by a factor of 4 to 7, for about 1.5 ms of median latency. The last row's gain is within the noise.
The kernel takes 52% of what remains, of which the reply's `sendto` is 32 points. The rest is a flat profile of cache misses on the
first touch of each connection. Wake-ups were the first guess, and wrong: they are 4 to 19%.

| Tried and dropped | Result |
|---|---|
| Polling clients every 0.5 or 1 ms | Half the context switches, -8% to +7% of the time, and 1 to 2 ms more latency |
| A Unix socket for clients | 5 to 10% less. Cluster clients cannot use one. |
| `GOMAXPROCS=1`; `GOMAXPROCS=2` | 25% less, but saturated at 35,000/s; 12% less, with little reserve |
| `GOGC=800` | 7% less in one run, although the collector is 1% of the profile |

A later series had one real shard, a generator in C with 1,000 connections at 40,000/s, and one or two runs of each row. None was kept: the gains are small, or cost latency or capacity.

| Design | µs a payment | Median latency (ms) |
|---|---|---|
| The C echo, polling every 0.5 ms (the floor) | 10, 11, 11 | |
| Unchanged, four runs | 31 to 34 | 3.6 to 4.5 |
| System calls to the nodes bypass Go's scheduler | 31, 31 | 4.1 |
| and 128 jobs for each wake-up of a worker, not 16 | 31 | 4.1 |
| or replies written by the goroutine that reads them from the node | 29 | 4.2 |
| That, and polling every 0.5 ms | 28 | 6.2 |
| Polling every 0.8 ms in place of pacing the writes | 30 | 5.0 |
| The same on one thread | 22 | 6.4 |

The reply's `sendto` takes 10 µs, other system calls on sockets 4, and Go's scheduler 7. Only a single thread removed much, probably because a connection's memory then stays in one core's cache.

## Does the client lengthen a failover?

Runs with gaps under 40 ms had payments that waited 127 ms. The old and the new Go client each sent 20,000 payments a second to the same three
voters, on cores of their own, through eight pauses of the primary. The longest wait around each, in ms:

| Client | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Late payments in the run |
|---|---|---|---|---|---|---|---|---|---|
| Old: one standby connection, then a new pool | 59 | 112 | 84 | 71 | 107 | 51 | 69 | 99 | 6,894 |
| New: every stream has its standby | 52 | 111 | 80 | 62 | 109 | 46 | 71 | 75 | 4,611 |

The waits above 100 ms are the same for both, so they come from the cluster. The old client added up to 24 ms
to the others, probably by opening its pool while it re-sent. No backoff is involved in either: a new route ends the delay at once.

## Libraries

Pipelines and transactions of all five libraries pass a crash, a pause and a switchover through the gateway without an error. Connected
directly, redis-py's transactions had not recovered a minute after a crash, so the test sends direct batches only through the switchover.
Debian packages neither Jedis nor Lettuce.
