# Earlier measurements

These tables were in the manual. They left it because they describe the election through the store, compare a rejected design, or were
too noisy to show anything. [docs/performance.md](../docs/performance.md) has the current figures.

## The store's election timeout

At format version 1, etcd's election timeout sets the write gap when etcd's leader is lost together with a primary.
[store-client.md](store-client.md) explains the choice of 400 ms.

| election timeout | client write gap, median | worst |
|---|---|---|
| 250 ms | 0.41 s | 0.79 s |
| 400 ms | 0.58 s | 0.76 s |
| 1 s | 1.39 s | 1.84 s |

Each row is 12 silent losses (24 at 400 ms) of the zone that holds both, in the small dev cluster under a light load, on
8 cores of a shared AMD EPYC machine: `go test -run '^$' -bench ZoneLoss -benchtime 12x ./test/operations`.

## A fleet of 64 shards at format version 1

1,856 node processes on 33 virtual machines, 64 on each: five of 8 cores for the voters, 24 of 2 cores for the relays and
readers, 70 and 140 ms away with 0.1% loss, three of 2 cores for the controllers, and one for the load. TLS was off and
`memory_budget` 48 MiB. Traffic between these machines is tunnelled and costs much CPU, so the load was light: `cascade bench
--rate 10 --accounts 1000 --connections 1 --token-reads 0`, or 640 payments/s in all. That adds up to 0.1 s to each gap. No
payment failed, and each run ended with every payment read back and all replicas identical.

| event | primaries replaced | client write gap, median | worst |
|---|---|---|---|
| A zone is cut off, with etcd's leader | 21 | 0.83 s | 0.98 s |
| A zone is cut off, with etcd's leader and the leading controller | 22 | 1.03 s | 1.16 s |
| Another zone is cut off, with its controller | 27 | 0.73 s | 0.83 s |
| `drain` of a zone, which took 17 s; `undrain` took 11 s and `rebalance` 12 s | 22 | 0.15 s | 0.49 s |

| figure | measured |
|---|---|
| `cascade status` of the whole fleet, 18 calls | 0.69 to 1.09 s |
| A controller with its etcd member, idle fleet | 0.25 core, 420 MB |
| An idle node | 55 MB resident; 0.05 core as a voter, 0.01 as a reader |

Shards scale by adding machines. On the same five, closed-loop capacity was 114,000 payments/s with one shard, and between
228,000 and 301,000 with 4, 16 or 64. These were runs of 4 s, and only the first was verified.

## TLS in a whole cluster

| Five voters at 40,000 payments/s | Plain | `--secure` |
|---|---|---|
| Primary, cores | 1.19, 0.95, 1.29 | 0.77, 1.15, 1.38 |
| Voter, cores | 0.53, 0.43, 0.60 | 0.31, 0.50, 0.60 |
| Commit p50, ms | 8.7, 12.0, 7.5 | 24.7, 8.6, 6.9 |
| Commit p99, ms | 47, 52, 33 | 153, 47, 18 |

These come from `cascade bench --accounts 100000 --rate 40000 --duration 6s` against `cascade dev`. Other work
shared the disk, and the spread between runs hides any difference.

## Collections

Time per write does not depend on the size of a collection. With a million members in all, one pipelining connection, and 8 nodes
sharing 8 cores (microseconds per request, three alternating runs):

| Command | 10,000 collections of 100 | One collection of 1,000,000 |
|---|---|---|
| `HSET` of a random field | 39, 64, 62 | 54, 53, 45 |
| `ZADD` of a random member | 49, 85, 71 | 86, 76, 61 |
| `ZPOPMIN` | 95, 114, 132 | 105, 85, 95 |

## The storage engine

`BenchmarkPayments`, as [docs/storage.md](../docs/storage.md#the-cost-of-a-payment) describes it.

| 2M payments, otherwise idle machine, range of 3 runs | this engine | every key in Pebble |
|---|---|---|
| Apply, CPU | 1.7-2.2 µs | 15-19 µs |
| Three reads, CPU | 0.9-1.1 µs | 47-68 µs |
| Payments applied per second, generating them included | 551,000-671,000 | 106,000-131,000 |
| Bytes written | 262-263 | 953-1,000 |
| Slowest `Apply` of 100 payments | 7-52 ms | 8-9 ms |

At 40,000/s the slowest call took 4.7 ms. At that rate a
log's fdatasync on the same disk took 0.25 ms at p50, 0.8-1.3 ms at p99 and 1.8-2.6 ms at p99.9.

| one run each, on a busy machine | apply | three reads | bytes written |
|---|---|---|---|
| 24M payments at 539,000/s, budget 448 MiB (data 10 times the budget), 0.2 s stalled | 3.1 µs | 2.0 µs | 322 |
| 5M payments, 20M accounts, of which the cache holds a fraction | 3.9 µs | 6.4 µs | 446 |
| 3M payments at 224,000/s, budget 16 MiB (data 40 times the budget) | 8.4 µs | 11 µs | 823 |
