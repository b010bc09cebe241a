# Measurements of release 7024824

This was the manual's page on performance at that release. [docs/performance.md](../docs/performance.md) has the current figures.

[bench/README.md](../bench/README.md) defines the workload and each term. Every Cascade run on one machine ended by
checking every balance against all acknowledged payments and, except for catch-up, that all replicas are identical.
Runs read back one payment's record in 10 to 200 (`--check-interval`). A cell with
several values lists every run, and the worst is in bold.

## Targets

Churn and gray figures are the worst of three runs with 29 nodes on separate machines. The rest are medians of three runs on one
machine, unless their section says otherwise.

| Figure | Target | Measured | Best peer | Met |
|---|---|---|---|---|
| Late fraction in the churn run | <= 0.1% | 0.079% | | yes |
| The same with an untuned stock client, through the gateway | <= 0.2% | 100%: saturated at 29,000/s | | **no** |
| Late fraction in the gray run | <= 0.3% | 0.300% | | barely |
| Write gap after any failure, median / worst | 50 / 100 ms | 45 / 72 ms | 370 / 970 ms (etcd, tuned) | yes |
| The same with all controllers down, in one run | 50 / 100 ms | 46 / 228 ms | | **only the median** |
| Switchover gap, median / worst | 15 ms | 19 / 28 ms, and no failed write | | **no** |
| Changes of primary under 2x overload or one bad link | none | none, but [large requests](#payments-beside-large-requests) and busy machines cause some | | in these runs |
| Valid re-parents that fail; p99 during them over p99 without | none; <= 1.05 | none; 1.04 | | yes |
| p99 at 40,000/s, on separate machines | <= 3.5 ms on one machine | 15 to 19 ms; the first release had 6.7 to 8.4 ms on one machine | 28 ms (PostgreSQL, commit barrier) | **no** |
| Payments/s at p99 <= 10 ms, first release | >= 100,000 | 289,000; 28,000 on a busy host | 21,000 (PostgreSQL, commit barrier) | on a quiet host |
| Capacity, pipelined, for 15 s | no worse than the first release | 533,000/s against 521,000 | 89,000 (Valkey) | yes |
| Capacity, one payment in flight per connection | >= 300,000, and 2x the best peer | 141,000/s | 47,000 (Valkey) | **only the ratio** |
| An hour with data 10x the memory and cold accounts | 100,000/s, late <= 0.01% | see [Cold data](#cold-data) | | **no** |
| Changes of primary in a quiet hour | none | 8 | | **no** |
| Replica CPU at 40,000/s | <= 0.4 core | voter 0.89, relay 0.39, reader 0.23, in the churn run | | **not for voters** |
| Reader lag p99 beyond the one-way delay, at 0.1% and 1% loss | <= 20 ms; <= 50 ms | see [Long links](#long-links) | | with two relays |
| Catch-up rate over 140 ms | >= 120,000/s | see [Long links](#long-links) | | yes |
| After a primary's death: snapshots; reconnects; egress | 0; 0; <= 1.5x | 0; 8 in 20 failures; up to 2.06x | | **only snapshots** |
| Snapshot rebuild | >= 80% of the limit | see [Long links](#long-links) and [Other paths](#other-paths) | | yes |
| 64 shards through the loss of a zone: payments/s; worst gap | 2,560,000; 150 ms | 2,560,000; 389 ms, and 671 ms after its return | | **only the rate** |

## Hardware

Unless a section says otherwise: one idle virtual machine with 32 AMD EPYC cores, 125 GiB of memory and one ext4
virtio disk that all nodes share. Appending 4 KiB with fsync takes 0.42 ms (p99 0.53); overwriting takes 0.2 ms.
The primary has 8 cores, all other nodes 16 together, and the load generator 8. Links are emulated, with
measured round trips of 1.24, 71.3 and 141.4 ms; the client reaches the primary without delay. Settings are the
defaults, without TLS. The host has other tenants, and repeated runs differ by up to a factor of two.

The commands below abbreviate:

```sh
cores="--primary-cores 0-7 --replica-cores 8-23 --client-cores 24-31"
run()  { bench/cascade.sh --data /tmp/data $cores "$@"; }
peer() { bench/peers/run.sh --prefix /tmp/peers --data /tmp/data $cores "$@"; }
```

## Throughput and latency

Capacity in thousands of payments a second, with the same concurrency for every system, in three alternating rounds:

```sh
bench/peers/compare.sh --prefix /tmp/peers --data /tmp/data --shapes 128x128 --duration 20s -- $cores
```

| Connections x payments in flight on each | 128 x 128, for 20 s | 4,000 x 1, for 10 s | 16 x 128, for 5 s, busy host | 500 x 1, for 5 s, busy host |
|---|---|---|---|---|
| Cascade | 371, **349**, 418 | 141, **135**, 142 | 289, 348, **202** | **39**, 58, 119 |
| Cascade, first release | 491, 506, **364** | 144, **138**, 145 | **78**, 227, 324 | **16**, 56, 109 |
| Valkey 9, `WAITAOF` | 89, **87**, 95 | 49, **47**, 47 | 51, 58, **45** | **23**, 34, 42 |
| PostgreSQL 18, commit barrier | 37, 37, **36** | not run | **39**, 45, 55 | **11**, 14, 15 |
| PostgreSQL 18 | not run | not run | not run | 4.6, **3.5**, 5.2 |
| MySQL 9, semi-synchronous | not run | not run | not run | **2.0**, 2.0, 3.4 |

Cascade handles four times Valkey's rate with pipelines, and three times without. The busy host made the cores wait for up to
two thirds of the time, so its columns show only the order of the systems. The data fits in memory. The peers
ran without checkpoints or AOF rewrites, and some give weaker guarantees.

On a quiet host, three later alternating runs of 128 x 128 for 15 s gave **526**, 533 and 536
thousand payments a second, against **514**, 521 and 530 for the first release.

The latency comparison is of the first release, and has not been repeated:

```sh
run --experiment search -- --duration 3s --warmup 1s --pipeline-depth 4    # second row: --duration 4s alone
run -- --rate 40000 --duration 10s
peer --system postgres-barrier -- --duration 4s --warmup 1s    # 3 s for the other peers
```

| System | Highest rate at p99 <= 10 ms (1,000/s) | p99 at 40,000/s (ms) |
|---|---|---|
| Cascade | 289, **239**, 293 | not run; **7.2**, 5.8, 5.8 at 100,000/s |
| Cascade, busy host | 28, **27**, 187 | 8.4, 5.3, **9.1** |
| PostgreSQL 18, commit barrier | **16**, 22, 21 | **35**, 25, 28 |
| Valkey 9, `WAITAOF` | 12.5, 6.7, **5.2** | 36, **96**, 24 |
| PostgreSQL 18 | 3.9, **3.6**, 3.9 | not held |
| MySQL 9, semi-synchronous | 1.5, 1.5, **1.3** | not held |

![p99 against offered rate, from the median search of each system](images/latency.svg)

At 40,000 payments/s the p50 is 3.2 to 4.1 ms, the primary uses 1.35 cores (baseline 3.8 to 4.6) and a voter 0.66
(baseline 1.4 to 1.5). These include the link and disk emulation. A voter's cost depends on frames, not payments:
`frame_interval: 2ms` lowers it to about 0.47 cores for 0.5 ms more at the median.

## Churn and gray runs

Each run lasts 600 s at 40,000 payments/s, on 29 nodes and 17 AMD EPYC virtual machines. Each voter and the load generator has a
machine with 6 cores, and each controller one with 1 core. The 24 relays and readers share eight machines with 2 cores.
An fsync takes 0.3 to 0.4 ms. Processors differ by up to a factor of two.

The network is tunnelled. Round trips at home are 2 ms or more, the client's included, and the regions are 70 and 140 ms away with
0.1% loss. TCP uses CUBIC. The MTU is 9,000, because the tunnels are limited to about a primary's traffic with packets of 1,500 bytes.
Settings are those of `cascade init`, with TLS, except for a `log_retention` of 1 GiB. The Go client has 8 connections, and sends the
payments of each 0.2 ms together. [bench/README.md](../bench/README.md#cascade-on-separate-machines) says which faults are emulated.

```sh
bench/machines.sh --hosts LIST --dir D --host HOST --subnet PREFIX -- churn --seed 1 --start TIME --check-interval 10
```

| Churn run | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Late fraction | **0.079%** | 0.055% | 0.037% |
| p50 / p99 of all payments (ms) | **7.3 / 17.8** | 6.7 / 15.3 | 5.9 / 15.4 |
| Write gap, median / worst (ms): switchover | 17 / 20 | **19 / 28** | 14 / 17 |
| kill -9 | **46 / 46** | 42 / 46 | 39 / 40 |
| pause of 15 s | 43 / 45 | **50 / 52** | 40 / 43 |
| silent power loss | 42 / **49** | **43** / 49 | 41 / 47 |
| one-way partition | **50 / 72** | 44 / 46 | 43 / 51 |
| loss of the primary's zone and its controller | **47 / 51** | 44 / 46 | 46 / 47 |
| Changes of primary beyond the 30 planned | **5** | 3 | 1 |
| Re-parents refused as invalid, of 600 | **6** | 2 | 3 |
| Valid re-parents that failed | 0 | 0 | 0 |
| p99 during re-parents over p99 without | 0.99 | **1.04** | 1.02 |
| Streams reopened under a surviving parent, in 20 failures | 4 | **8** | 5 |
| Highest egress after a failure, over the median | 1.67 | **2.06** | 1.21 |
| Token reads, p99 at 70 / 140 ms (s) | **0.73** / 1.6 | 0.61 / **2.8** | 0.70 / 1.3 |
| Cores of the primary / a voter | **1.54 / 0.89** | 1.51 / 0.87 | 1.46 / 0.83 |
| Cores of a relay / a reader | 0.39 / 0.22 | 0.38 / 0.23 | 0.39 / 0.23 |

No payment failed and no node needed a snapshot. Every balance and one record in ten were checked, and all 29 replicas matched.
A voter's cores include feeding its relays and emulating its disk.

![p99 of each second and the write gap of each event, with seed 1](images/churn-separate-machines.svg)

Each row below is one run of 600 s on the same kind of machines, unless it says otherwise. No payment failed, and all balances matched.

| Run | Seed | Late fraction | Write gap at a fault, median / worst (ms) | Changes of primary | Snapshots |
|---|---|---|---|---|---|
| Gray | 1 | 0.155% | 13 / 99 | 12 | 0 |
| Gray | 2 | **0.300%** | 27 / 101 | 19 | 0 |
| Gray | 3 | 0.135% | 17 / 156 | 14 | 0 |
| Churn with all controllers down, so without switchovers or re-parents | 1 | 0.198% | 46 / 228 | 23 | 0 |
| Churn through the gateway with an untuned valkey-go, for 240 s | 1 | **100%** | 62 / 72 | 13 | 0 |
| Churn, first release | 1 | 1.73% | 360 / 653 | 30 | 24 |
| Churn, first release | 2 | 2.98% | 371 / 702 | 30 | 34 |
| Gray, first release | 1 | 15.2% | 93 / 996 | 4 | 40 |

The gateway run served only 29,000 of the 40,000 payments/s, because a connection gets [one batch for each round trip](../docs/clients.md) to the primary.

In the gray runs, the p99 during re-parents was 0.95 to 1.09 times the p99 without. With the first release, 78 to 107 valid re-parents failed in each run,
and in one run a reader gave no checksum. All other replicas matched.

### Failover gaps of the peers

`peer --system valkey|etcd --scenario kill|pause --failure-timeout-ms MS`, at only 1,000 payments/s and without
link delay. The driver tries another node after 50 ms of silence, which no stock client does.

| System | Timeout (ms) | kill -9 (ms) | Pause (ms) |
|---|---|---|---|
| Valkey cluster with `WAITAOF` | 500 | **1,059**, 1,054, 844 | **1,020**, 857, 1,020 |
| etcd, default | 1,000 | **1,669**, 1,052, 1,078 | 1,057, **1,181**, 1,086 |
| etcd, tuned | 300 | 372, **408**, 285 | **974**, 371, 284 |

### Faults that must not cause a failover

Three runs each with the default settings, on a busy host. None changed the primary, and no payment failed.

| Fault | Command | Result |
|---|---|---|
| The link from the primary to one voter is cut for 3 s | `run --experiment bad-link -- --rate 40000` | p99 **29**, 11, 19 ms |
| Over twice the capacity is offered for 5 s | `run -- --rate 1200000 --duration 3s` | 533,000, 536,000, **383,000**/s served |

The overload backlog waits in the load generator, which keeps at most 131,072 payments in flight.

## A quiet hour

Five voters, each on a 6-core AMD EPYC virtual machine, took 40,000 payments/s over 8 pipelined connections, with TLS and without faults. The machines share their hosts
with other tenants, and their traffic passes through tunnels with round trips of 2 ms or more. Two settings differ from the defaults, because the disks have 24 GiB free.

```sh
bench/hour.sh --hosts LIST --dir D -- log_retention=1GiB payment_retention=20m
bench/hour.sh --hosts LIST --dir D --host HOST -- steady --rate 40000 --duration 1h --allow-expiry --check-interval 200
```

| Changes of primary | Their gaps, median / worst (ms) | Late | p50 (ms) | p99 | Maximum |
|---|---|---|---|---|---|
| 8 | 28 / 124 | 0.21% | 6.8 | 19 | 428 |

None of the 144 million payments failed, and all balances and replicas matched. 95% of the late payments fell in one minute, during which
115 other machines were started.

## Cold data

These runs use the same kind of machines. There are more accounts than the cache holds, 1% of the payments are declined, and duplicates are of payments of any age.
The scrub runs, and a backup follows the log and takes a snapshot every 25 minutes. Each column is one run.

```sh
bench/hour.sh --hosts LIST --dir D -- log_retention=1GiB memory_budget=1344MiB payment_retention=7m
bench/hour.sh --hosts LIST --dir D --host HOST --memory-mib 1750 -- cold --rate 100000 --duration 30m \
  --accounts 12000000 --connections 16 --allow-expiry --check-interval 1000
```

| Offered | 100,000/s for 30 minutes | 60,000/s for an hour (*) | 50,000/s for an hour (*) |
|---|---|---|---|
| Cores of a voter | 8 | 8 | 6 |
| Memory with the page cache; `memory_budget` (MiB) | 1,750; 1,344 | 1,600; 1,120 | 1,550; 832 |
| Accounts; share that the cache holds | 12 million; 80% | 10 million; 80% | 10 million; 60% |
| `payment_retention` | 7m | 14m | 18m |
| Data (GB); multiple of the memory | 13.6; 7.4 | 19.1; 11.4 | 14.6; 9.0 |
| Payments/s | 100,000 | 60,000 | **46,600** |
| Late | 1.5% | 7.3% | **70%** |
| p50; p99 (ms) | 10; 67 | 9; 465 | saturated |
| Payments that timed out | 0 | 0 | **9,501** |
| Changes of primary | 16 | 5 | **48** |

(*) Measured before disk reads were queued ahead, which raises the capacity on cold data by a third or more. In both hours, the filters outgrew their share of the budget
near the end. At 60,000/s the backup twice fell behind the 1 GiB of log and needed a new generation, and at 50,000/s it was down for 14 minutes.

All balances and replicas matched after each run, and one payment in 1,000 was found stored or expired.

An hour at 100,000/s with the defaults needs 83 GB on each node, so the runs are scaled down. Payments expire, the data reaches its multiple of the
memory only at the end, and the backup's objects are emptied a minute after they are stored.

The limit is the primary's disk reads: one for each uncached balance, at about 40 µs of processor time on these machines. For a steady
p99, choose a `memory_budget` whose [cache](../docs/storage.md#memory) holds the active accounts. See [journal/cold-reads.md](cold-reads.md).

## Roofline

**Commit latency** at 40,000/s, median. See [journal/batch-pacing.md](batch-pacing.md).

| Stage | Floor (ms) | Measured |
|---|---|---|
| Round trip to a voter in another zone | 1.24 | 1.24 |
| Waiting for the frame to be cut | 0 | 0.5 |
| fsync, with five voters on one disk | 0.2 | 0.8 |
| Wake-ups, sockets, execution and the load generator's tick (the remainder) | near 0 | 1.05 |
| Total | 1.44 | 3.6 |

**Throughput.** See [journal/serving-pipeline.md](serving-pipeline.md).

| Resource | Per payment | Limit (payments/s) |
|---|---|---|
| The primary's 8 cores | 10.1 µs | 790,000 |
| The single executor, measured alone | 1.3 µs | 770,000 |
| The primary's network, four streams | 4 x 235 bytes | 1,300,000 at 10 Gbit/s |
| A disk of 220 MB/s, for the log and storage | 235 + 260 to 322 bytes | about 420,000 |
| Measured, in bursts of 6 s | | 443,000 to 528,000 |

**Failover.** [journal/failover-gap.md](failover-gap.md) has each stage of the write gap against its floor.

## Trade-offs

At 40,000 payments/s. The first run of the two other rules fell in a period when the host was overloaded.

| `run --rule` | p50 (ms) | p99 (ms) | Simultaneous failures of five voters that failover survives |
|---|---|---|---|
| `majority` (default) | **4.1**, 3.2, 3.9 | 8.4, 5.3, **9.1** | any two, or a zone |
| `cross_zone` | **15.9**, 3.5, 3.3 | **44.5**, 7.6, 6.7 | the primary; one more can block it |
| `all` | **12.4**, 3.8, 3.6 | **47.4**, 7.3, 7.0 | any two, or a zone; but one stalled voter stalls commits |

The rules do not differ beyond the noise. With a voter in the primary's zone, both `majority` and `cross_zone` wait
for the first acknowledgement from another zone.

| `run --topology regions --relay-parent` | Primary's egress (MB/s) | Primary's cores | p99 (ms) |
|---|---|---|---|
| `auto`: under voters (default) | 37.8 | 1.32 | 6.6, **8.1**, 6.4 |
| `primary` | 75.6 | 1.38 | **9.1**, 7.7, 7.4 |

Relays under the primary double its egress and all lose their parent at each failover. Reader lag was
about the same. The journal compares [failure detectors](failure-detection.md) and
[storage layouts](storage-layout.md).

## Long links

Separate virtual machines with 6 to 8 cores run three voters and one region's nodes, with TLS, at 40,000 payments/s. Packets between
regions hold 1,500 bytes at most. The nodes run unprivileged, with CUBIC as the default and without BBR, and with 208 KiB as the limit of a socket's
requested buffers. Traffic passes through tunnels that use the machines' own cores, and loss is random, not in bursts.

Lag is measured by `bench/readerlag`. It sends each acknowledged write's token straight to the reader's machine, and times a token read from its arrival.

| Figure | Round trip | Loss | Runs |
|---|---|---|---|
| Reader lag p99, two relays, for 40 s (ms) | 140 ms | 0.1% | 14.6, 13.8, **14.9** |
| The same for 30 s; the loss is towards the relays, and 0.1% back | 140 ms | 1% | **43.2**, 21.3, 32.5 |
| Reader lag p99, two relays that each share 2 cores with two readers, for 40 s (ms) | 140 ms | 0.1% | **52.8**, 46.3 |
| Reader lag p99, one relay that shares 8 cores with the reader, for 40 s (ms) | 140 ms | 0.1% | **25.2**, 13.3, 22.5 |
| Reader lag p99, one relay, for 60 s (ms) | 70 ms | 0.1% | 39.1 |
| The same for 30 s | 70 ms | 1% | 24.5 |
| Catch-up of a relay that was down for 22 s, from its third second (payments/s) | 140 ms | 0.1% | 212,000, 233,000, **193,000** |
| Snapshot of 1.2 GB over a link of 25 MB/s, without load | 140 ms | 0.1% | 20.9 MB/s, 84% of the link |

In the rows with shared cores, the voters have 4 cores, the nodes run as root, and two relays are also 140 ms from each other.

A region needs two relays for the lowest lag, since each hides the stalls of the other's parent and link. Sending a stream over UDP costs
the parent about 0.2 core, three times what TCP does.

Over TCP with BBR, in one run with one relay, the median lag was 80 ms, and catch-up reached 56,000 payments/s. Over TCP with CUBIC, a region
falls behind without limit. [journal/datagram-transport.md](datagram-transport.md) compares the transports.

## Other paths

Measured on a busy host, in runs of 2 to 6 s with 1,000,000 keys of 100 bytes.

| Path | Arguments of `run` | Runs |
|---|---|---|
| `GET` on the primary (million/s) | `--experiment capacity -- --operation get` | 2.54, **1.93**, 2.46 |
| `SET` (million/s) | `--experiment capacity -- --operation set` | **0.73**, 1.24, 1.35 |
| Token reads on four voters (million/s) | `--experiment capacity -- --operation token-read` | **1.73**, 1.78, 1.94 |
| `SET` of 1 MB values (per s) | `--experiment capacity -- --operation set --value-size 1000000 --accounts 100 --pipeline-depth 2` | 294, **230**, 278 |
| 10,000 unpipelined connections at 40,000/s, p99 (ms); 3.1 cores | `-- --connections 10000 --batch-size 1 --rate 40000` | 11.1, **150**, 6.4 |

Restart and rebuild were measured on the same hardware while it was busy with other work
([journal/snapshots-and-backups.md](snapshots-and-backups.md)):

| Path | Result |
|---|---|
| A voter's restart at 40,000/s | boots in 0.2 to 0.4 s and is current in 0.7 to 1.1 s (6 runs; 1.4 s in one run of `run --experiment restart`) |
| Rebuild of about 500 MB at 10,000/s from a nearby donor, worst of 3 | 205 MB/s, 97% of `catch_up_bandwidth` |

## Payments beside large requests

`go test ./test/ledger -run '^$' -bench Isolation -benchtime 1x` sends 20,000 payments/s for 15 s while another connection repeats a large request.
Each run had one 8-core virtual machine on a busy host for eight nodes, three controllers and the load, without link delay.

| Beside | Payments' p99 (ms) | Runs that changed the primary |
|---|---|---|
| Nothing | 7.2, **10.5**, 7.6 | 0 |
| A transaction with 2,000 `SCAN`s | 9.7, 11.2, **16.9** | 0 |
| A transaction with 13,000 `TRANSFER`s | 10.8, **13.4**, 10.9 | 0 |
| `MSET` of 32,767 keys | 24, 20, **25** | 0 |
| 200 connections that pipeline `HSET`s | 25, **27**, 25 | 0 |
| `ZADD` of 32,767 members | **32**, 29, 23 | 0 |
| Three such `ZADD`s and their `ZREMRANGEBYSCORE` | 51, 51, **63** | **1** |
| `SET` of 1 MiB, which takes 25 to 32 ms (*) | 49, **50**, 41 | 0 |
| `SET` of 8 MiB (*) | 121, **135**, 112 | **2** |

(*) On a 32-core virtual machine whose host withheld a third to a half of the processor time.

No payment failed. Each run that changed the primary gave one pipeline of large requests an error, and the others gave none.

## Change feed

One consumer follows a reader over TLS on loopback while 1.2 million payments with binary 100-byte memos arrive at
120,000/s, and then reads them again as a backlog. The whole `small` cluster runs on one 32-core AMD EPYC machine. Worst of
three runs of `go test ./test/changes -run xxx -bench Feed -benchtime 1x`:

| interface | behind the last acknowledgement | backlog, payments/s |
|---|---|---|
| `CASCADE.CHANGES`, JSON not decoded | 8 ms | 267,000 |
| `cascade changes` | 14 ms | 272,000 |
| `Client.Changes`, decoded | 29 ms | 183,000 |

## Fleet

One run of 100 s with 64 shards at 40,000 payments/s each, default settings and TLS, on 115 virtual machines with 844 cores. Each group of four shards had
seven machines: five of 8 cores with a voter of each shard, one of 6 cores with a relay and a reader of each, 70 ms away with 0.1% loss, and a load generator with 8 pipelined connections for each shard.
At 77 s a zone lost power for 8 s, with two voters of every shard and one of the three controllers.

```sh
bench/fleet.sh --hosts LIST --dir D
bench/fleet.sh --hosts LIST --dir D --host HOST --subnet PREFIX --start TIME --seed 2 --duration 100s -- \
  --check-interval 10 --token-reads 100 --warmup 10s
```

The fleet acknowledged **2,559,600 payments/s**, and 2,474,000 in its worst second. The p50 was 10 to 17 ms, and 2.0% were late. No payment failed and no node needed a
snapshot. All 64 million balances matched the 282 million payments, of which a tenth were read back, and all 448 replicas agreed.

| Period | Changes of primary | Write gap, median (ms) | Worst |
|---|---|---|---|
| Before the fault | 111 | 36 | 132 |
| At the loss of the zone | 23 | 118 | 389 |
| During the outage | 22 | 51 | 222 |
| While the zone caught up | 25 | 118 | **671** |

The voters' machines were 40 to 80% busy. At that load their schedulers cause false alarms, which raise the election timeout, so
leave voters more idle cores. See [journal/fleet-under-load.md](fleet-under-load.md).
