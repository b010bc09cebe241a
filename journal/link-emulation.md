# Links and power loss in the dev cluster

## Problem

Fault tests and benchmarks need 1, 70 and 140 ms round trips, silent one-way partitions and power loss, on one
machine, without root, for up to 1,859 processes. The emulation shares the cores with what it measures.

## Links

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Network namespaces and netem | Needs root and Linux, and the demo must need only Go. |
| A proxy per link in the supervisor | Two more socket hops per message, and one process that carries every byte of the fleet. |
| The sender stamps each write, the receiver waits | Cheapest, but it changes the wire format, so curl and etcd could not connect. The kernel's buffers would also have to hold 70 ms of data. |
| Each end delays what it receives | A listener cannot tell who dialed it. |
| **The dialer delays both directions** | Listeners stay plain, and the same code puts a test's client in a zone. |

The price is that a paused dialer holds up its own data in flight, and a killed one leaks a reset through a
partition. Real networks can delay data for that long too, so the first only removes some interleavings.

Faults reach the processes through a counter in shared memory that every read and write checks, instead of a file
watcher in each process. Bandwidth caps live in the same mapping, because a cap on a primary's egress must be
shared by connections that four other processes dialed.

Embedded etcd accepts no dialer. A TCP proxy that reads the sender from a connection's first request was rejected
after reading etcd's transport: its anonymous probes share connections with Raft messages, which would then have
escaped partitions. The supervisor proxies per HTTP request instead.

`time.Sleep` had been measured at 2.4 ms for a nominal 1 ms round trip, so short links wait on a timerfd. Measured:

| Link | p50 / p99 round trip | One stream | Cores at 60 MB/s, both ends included |
|---|---|---|---|
| same zone | 0.03 / 0.24 ms | | |
| 1 ms | 1.24 / 1.74 ms | 827 MB/s | 0.11 |
| 70 ms | 71.3 / 72.5 ms | | |
| 140 ms | 141.4 / 142.0 ms | 174 MB/s | 0.32 |

The long link costs three times as much per byte, probably because its 14 MB in flight miss the CPU's caches.
Waking 0.1 ms early would bring the 1 ms link nearer to its nominal value. It was not done: on a faster machine
the link would be shorter than stated, and flatter every latency figure.

## Power loss

Holding unsynced writes in memory would make kill -9 lose them too, and would change what fsync costs. Truncating
to the synced length is not enough, because the log overwrites preallocated segments. So writes go to the real
file, and an undo record keeps the previous bytes until an fsync covers them. The process rolls back and then stops
itself. A stopped process keeps its sockets, which gives silence without passing descriptors to the supervisor.

## Many processes

All runs were on 24 cores that other work shared, with the 29-node topology.

| Shards | Change | Ready after | Idle cores |
|---|---|---|---|
| 16 | `GOMAXPROCS=2` | 13 s | 10.8 |
| 16 | `GOMAXPROCS=1` | 43 s | 6.8 |
| 16 | and nodes at nice 10 | 13 s | 6.0 |
| 64 | the same | not within 150 s | |
| 8 | and a start shard by shard | 6 s | 3.8 |
| 32 | the same | 44 s | 13.1 |

The first guess was that memory would be the limit. It is 10-15 MB (PSS) per node. The limit is wakeups: an idle
voter with two Ps woke 1,300 times a second and used 0.065 core. In the 43 s run the controllers starved among 464
runnable nodes, and the store timed out for half a minute. At 64 shards the nodes' retries, which had no backoff,
kept the store from ever creating the shards. Starting shard by shard avoids that herd but does not cure it. 64
shards were not tried again: idling alone would take 26 cores.
