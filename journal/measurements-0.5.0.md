# Measurements during the development of release 0.5.0

These runs preceded those in [Performance](../docs/performance.md), which supersede them. "0.5.0" here is a development build, and each section names any older release.
[The machines](../docs/performance.md#machines) and the conventions are the same.

## Failovers

Release 0.5.0 and release 0.4.0 ran alternately on [one idle machine](../docs/performance.md#machines), with TLS. 50 default go-redis pools send 40,000 payments/s through one gateway for 48 s.
A run has two kills and two power losses of the primary, one switchover, and ten re-parents. These runs are short, and have five voters and no distant nodes.

```sh
bench/cascade.sh --data D --secure true --gateway true --primary-cores 0-15 --replica-cores 0-15 --client-cores 16-31 --experiment churn -- \
  --library go-redis --duration 48s --faults 4 --fault-kinds kill,power-loss --switchovers 1 --seed 61 --check-interval 20
```

| | Target | 0.5.0 | 0.4.0 |
|---|---|---|---|
| Late (%) | 0.002 | 0, 0, 0 | 0.14, 0.17, **0.20** |
| Longest wait of a payment (ms) | | **43**, 38, 40 | 73, 71, **74** |
| Write gap at the 12 failures, median / worst (ms) | 25 / 40 | 28 / 33 | 56 / 65 |
| Write gap at the switchover (ms) | 20 | 11.8, **12.6**, 8.6 | **25.1**, 11.2, 17.9 |
| Median latency (ms) | | 7.7, **8.0**, 7.8 | 7.8, 7.8, 7.8 |

No payment failed, and no election was unplanned. That build of 0.5.0 had no splits, accounts or fair shares. With them, two runs on a quiet host had no late payment, gaps of 31 ms at the median and 36 at worst,
and a longest wait of 45 ms. In a third, the host withheld about a fifth of the time, and **22%** were late, with one gap of 315 ms.
With up to 44% withheld, earlier builds of 0.5.0 were up to 91% late, and 0.4.0 up to 72%. [The journal](where-the-time-goes.md#after-splits-accounts-and-fair-shares) has each run.

With `--experiment pauses` and the same clients, the gap at 12 pauses of the primary was 26 ms at the median and 29 at worst.
With the winner of three elections stopped too, the longest wait of a run was **618**, 64 and 278 ms, against a target of 70. Those runs precede the fix of the gap behind the 278 ms.

## Gray failures and stalls

Release 0.5.0, with five voters and the Go client on 10 to 12 cores of one machine, with TLS and on tmpfs. Other runs used the other cores. The gray run has all 20 impairments in 265 s and no distant nodes.
Its target of 0.01% in 600 s allows 2,400 late payments.

```sh
bench/cascade.sh --data D --secure true --log-retention 256MiB --experiment gray -- --warmup 10s --faults 20 --duration 265s --seed N --check-interval 200
bench/cascade.sh --data D --secure true --experiment stall -- --warmup 10s --duration 40s --seed N --check-interval 200
```

| Seeds 1 to 3 | Target | 0.5.0 |
|---|---|---|
| Gray run: late payments | 2,400 | **7,829**, 1,864, 7,075 |
| Of those, at a capped or lossy link | | 1,060, **1,864**, 1,034 |
| Its longest wait (ms) | | 78, 71, **143** |
| Stall run: late (%) | 0.02 | **0.25**, 0.20, 0.004 |
| Its longest wait (ms) | | **100**, 74, 52 |

Each target was met in one run of three. The host withheld about 11% of the time, except in the second gray run, where it withheld almost none.
Slow reads on the primary made 6,769 payments late in the first gray run, and a starved primary 5,782 in the third.
On 16 cores of an idle machine with a disk, six stall runs of 20 s with seeds 7 to 12 were **0.36**, 0.19, 0.09, 0.18, 0.13 and 0.04% late, with waits of up to 88 ms. [Overlapping stalls](stall-run.md) cause nearly all of that.

## Latency and capacity

The same releases and machine, without TLS, in alternating runs of 6 and 8 s with the Go client.

```sh
CASCADE_DEV_ROLE=read_write bench/cascade.sh --data D --primary-cores 0-7 --replica-cores 8-23 --client-cores 24-31 ARGUMENTS
```

| | Arguments | Target | 0.5.0 | 0.4.0 |
|---|---|---|---|---|
| Pipelined capacity (1,000/s) | `--experiment capacity -- --duration 6s` | | 463, 435, **428** | **408**, 452, 454 |
| Median at 40,000/s (ms) | `-- --rate 40000 --duration 8s` | 3 | see below | 5.0, 5.0, 5.0 |
| p99 in those runs (ms) | | 5 | see below | 8.4, 8.2, **9.2** |
| Cores of the five voters in those runs, with the emulation | | | see below | 3.0, **3.1**, 3.1 |

With splits, accounts and fair shares, the capacity was 398,000 and 430,000 a second, against 435,000 and 456,000 in the runs just before them without those. It was 230,000 while the host withheld a fifth of the time.

A commit waits for two fsyncs in a row, so that damage at the log's end is noticed. More frames alone therefore gain little. [`single_fsync`](../docs/guarantees.md#with-single_fsync) and a shorter `frame_interval`
together trade cores for latency. These runs of 0.5.0 alternated, with `--settings 'single_fsync=true frame_interval=1ms' -- --rate 40000 --duration 5s`:

| | Target | Defaults | One fsync, frames of 1 ms |
|---|---|---|---|
| Median at 40,000/s (ms) | 3 | **5.3**, 4.8, 5.1 | **3.7**, 3.5, 3.5 |
| p99 (ms) | 5 | **12.9**, 7.9, 8.9 | **5.7**, 5.2, 5.2 |
| Cores of the five voters, with the emulation | | **2.7**, 2.5, 2.5 | **3.6**, 3.3, 3.4 |

Without emulation (`bench/cores.sh`, runs of 4 s), a development build of 0.5.0 took 2.3, 2.2 and **2.4** cores, against a target of 1.7.

## Payments between shards

Two shards of five voters on one idle 32-core machine, with TLS, 1 ms between zones and a million accounts each, in three alternating runs of 6 s with the Go client.
Between shards, each account has its own hash tag, and every payment goes to the other shard. Cores are those of all voters, with the emulation.

```sh
bench/cascade.sh --data D --shards 2 --secure true --primary-cores 0-9 --replica-cores 10-23 --client-cores 24-31 \
  --experiment capacity|steady -- --duration 6s [--rate 40000] [--cross-shard-percent 100]
```

| | Within a slot | Between shards | Ratio of the medians | Target |
|---|---|---|---|---|
| Capacity of both shards (1,000/s) | 563, **488**, 495 | 196, **194**, 205 | 0.40 | |
| Capacity for each core (1,000/s) | **33.2**, 41.5, 39.7 | **19.1**, 20.5, 22.7 | 0.52 | 0.6 or more |
| Median at 40,000/s a shard (ms) | 5.7, 5.7, **6.0** | 13.8, **14.0**, 13.9 | 2.4 | 2.2 or less |
| p99 in those runs (ms) | 8.9, 9.7, **10.6** | 18.4, 18.4, **18.7** | 1.9 | |
| Cores of a shard in those runs | 2.9, 2.9, **3.0** | 3.7, **3.7**, 3.6 | 1.25 | |

Such a payment writes about 575 bytes to the two logs, against 245, and all ten nodes share one disk. Neither target is met, and neither is measured on 64 shards. `bench/between-shards.sh` alternates both kinds on one cluster of any number of shards.

## Accounts

One shard of five voters on one idle 32-core machine, with 1 ms between zones and no TLS, in three runs. Capacity is pipelined, within a slot, with a million accounts, in alternating runs of 4 s.
The history has a million payments, and one of its 15,000 accounts gets half of them. Each read is the only one in flight, and the node's files are evicted from the page cache before it.

```sh
CASCADE_DEV_ROLE=read_write bench/cascade.sh --data D --primary-cores 0-7 --replica-cores 8-23 --client-cores 24-31 --experiment capacity -- --duration 4s [--ledger]
go test ./test/ledger -run '^$' -benchtime 1x -bench History -rows 1000000
go test ./test/ledger -run '^$' -benchtime 1x -bench HoldTimeouts
```

| | Target | 0.5.0 |
|---|---|---|
| Capacity with plain balances (1,000/s) | | **436**, 476, 451 |
| With accounts and statements | 0.8 of that | **263**, 271, 279, which is 0.60 |
| p99 of a cold page of 50 (ms) | 20 | **12.1**, 10.7, 11.6 |
| The same from the middle of 500,000 lines | 20 | 15.6, 15.0, **16.0** |
| p99 of a cold `BALANCE AT` on that account (ms) | | 4.9, 5.5, **5.9** |
| `cascade import` (1,000 rows/s) | 100 | 101, **97**, 101 |
| `cascade export` (1,000 rows/s) | | 91, 90, **88** |
| Longest payment in the 5 s after a million holds have timed out together, and in the 3 s before (ms, one run) | 50 | 11.7; 9.2 |

The capacity target is [missed](statements.md#the-capacity-target-is-missed), because the executor's one goroutine also writes the statements. An import into several shards is not measured, and one process does not reach that rate on each of many.

## Churn and gray runs

These runs are of a build of 0.3.0 before its last changes to elections, disk reads and long links. One shard of 29 nodes on 17 machines takes 40,000 payments/s for 600 s. Each voter has 6 cores, and the 24 relays and readers share eight machines of 2 cores.
The Go client has 8 connections, and sends the payments of each 0.2 ms together. Through the gateway, an untuned valkey-go pipelines them.

```sh
bench/machines.sh --hosts LIST --dir D --host HOST --subnet PREFIX [--gateway true] -- churn --seed 51 --start TIME --warmup 10s --check-interval 20
```

| Late (%), seeds 51 to 53 | 0.3.0 | Echo in 0.3.0's runs | Most time withheld in them (%) |
|---|---|---|---|
| Churn | **0.116**, 0.008, 0.087 | 0.011, 0.000, 0.004 | 4, 6, 19 |
| Churn through the gateway | **0.27**, 0.21, 0.08 | 0.004, 0.002, 0.005 | 14, 11, 2 |
| Gray, two runs | 0.86, **1.80** | 0.005, 0.038 | 15, 15 |

Slow disk reads caused 72 and 94% of the gray runs' late payments, before a connection's reads overlapped. With that, 10 s of such reads make 71 payments late on one machine.

| Write gap in the three churn runs, median / worst (ms) | 0.3.0 |
|---|---|
| 48 pauses, power losses, partitions and lost zones | 37 / 146 |
| 12 kills | 39 / 46 |
| 30 switchovers | 13 / 127 |

No node needed a snapshot. The p99 during re-parents was 0.97 to 1.08 times the p99 without, and 1.1 to 1.8 times through the gateway. Three distant nodes on two cores
cannot always keep up: readers fell behind by 5 to 128 s at worst in a run. Five of 4,769 valid re-parents timed out, under a parent that was behind.

## Mixed run

Four shards of five voters take 10,000 payments/s each, 80% of them to another shard, from 50 default go-redis pools through one gateway. All share one 32-core AMD EPYC virtual machine and its one disk.
The run has a re-parent each second, a switchover and three failures of a host in 90 s.

```sh
bench/cascade.sh --data D --experiment mixed --shards 4 --secure true --gateway true --memory-budget 1GiB --log-retention 512MiB \
  --primary-cores 0-23 --replica-cores 0-23 --client-cores 24-31 -- --library go-redis --duration 90s --warmup 3s --accounts 250000 --check-interval 100
```

It ran **once** on the disk and once on tmpfs, and missed the target of 0.01%. No payment failed, and every balance was right.

| | Disk | tmpfs |
|---|---|---|
| Late (%) | 0.34 | **2.8** |
| Latency, median / p99 (ms) | 17 / 38 | 10 / 293 |
| Longest write gap at a change of primary (ms) | 43 | 36 |
| Processor time withheld by the host (cores) | 0.4 | 2.4 |

On the disk, most late payments followed the return of a failed host. With six more replicas for each shard on that disk, an earlier build carried only 30,600 of the 40,000 payments/s.

## Direct clients

50 default go-redis cluster clients send 40,000 payments/s to one shard with TLS, without a gateway. Every 30 s there is a switchover, or with `--fault-kinds kill` a kill.

| One machine with the cores of the [failover runs](#failovers), `--experiment direct` | 0.3.0 |
|---|---|
| Switchovers for 60 s: late (%) | 0.072, **0.42**, 0.001 |
| One kill in 30 s: late (%) | 4.4, **7.4**, 7.1 |
| Its longest wait (s) | **2.5**, 2.5, 2.4 |

The runs on separate 8-core machines last 120 s. They are of an early build of 0.3.0, which forwarded without standby connections and gave handshakes more processors.
The command is the production run's, with `--shards 1 --gateway false -- direct`.

| Separate machines | 0.3.0 |
|---|---|
| Switchovers: late (%) | 1.1, 13.4, **19.3** |
| Echo: late (%); most time withheld (%) | 0.1, 0.2, 2.8; 5, 17, 51 |
| Kills: late (%) | 7.1, 15.5, **18.4** |
| Kills: longest wait (s) | 2.5, 2.7, **2.8** |

Any delay makes the pools open thousands of TLS connections, which can still cause an election on a starved machine. After a kill, go-redis also dials the dead
address for half a second. Use the [gateway](../docs/clients.md#gateway).

## Cost on separate machines, and without pipelining

| Separate machines, five voters, 60 s | 0.3.0 |
|---|---|
| One valkey-go client through the gateway (1,000 payments/s); 8 cores | 193, 166, **153** |
| Cores of the five voters at 40,000/s, without relays or emulation; 4 cores | **3.3**, 3.2, 3.1 |
| Median in those runs (ms) | **8.0**, 6.3, 5.6 |
| p99 in those runs (ms) | **14.2**, 10.8, 8.7 |

```sh
bench/production.sh --shards 1 ... -- capacity --library valkey-go --duration 60s --token-reads 0
bench/hour.sh ... -- steady --rate 40000 --duration 60s
bench/cascade.sh --data D --primary-cores 0-7 --replica-cores 8-23 --client-cores 24-31 ARGUMENTS
```

| One machine, alternating runs of 6 to 15 s | Arguments | 0.3.0 |
|---|---|---|
| One payment in flight on each of 4,000 connections (1,000/s) | `--experiment capacity -- --connections 4000 --batch-size 1` | 194, **168**, 172 |
| On each of 500 (1,000/s) | | 95, 83, **81** |

The gateway of 0.5.0 takes 25, 26 and **31** µs of processor time and 0.09 context switches for an unpipelined payment, which misses the target of 18 µs. It had four cores of an idle machine,
and three voters with TLS. The load is `cascade bench --gateway ADDRESS --library go-redis --pools 25 --rate 20000 --accounts 50000`, and the time is that of 2.8 s after its warm-up.

## Overload

`cascade bench overload --dir D --overload-kind KIND --overload-connections N` sends 1,000 payments/s while another account offers twice its capacity for 8 s.
Three voters with TLS shared 3 cores of a busy virtual machine, on tmpfs, in one or two runs each. None changed the primary, and none refused anything at 60% of the capacity.

| The other account | Served, of its capacity | Light account's p99 (ms) | 2 s after the end |
|---|---|---|---|
| Retries on 8 connections | 86% | 23 | 6 |
| Writes on 1,000 | **69%**, 74% | 48, from a process of its own | 3, 2 |
| The same through a gateway on those cores | 83%, **71%** | **174**, from a process of its own | 4, 12 |

[The journal](fair-shares.md#measurements) has all twelve cases on an idle machine, before refusals became cheaper. There p99 was 6 to 36 ms, but about 80 ms with 1,000 connections of writes or retries on one gateway.

## Cold data

Release 0.5.0 ran once in each setting, at 100,000 payments/s with time-ordered ids, 1% declines and duplicates of any age. The runs are shorter than an hour, so the memory is scaled
down with the data. **Both miss the target of 0.05%.** Lateness fell as the data grew, and the hosts withheld 5 to 20% of the time.

```sh
bench/cascade.sh --data D --secure true --topology three-voters --experiment uncached --memory-budget 448MiB --log-retention 256MiB --payment-retention 200s \
  --settings payment_ids=uuidv7 -- cold --uuidv7 --accounts 3000000 --connections 16 --allow-expiry --check-interval 1000 --duration 260s
bench/hour.sh --hosts LIST --dir D -- memory_budget=768MiB log_retention=512MiB payment_retention=450s payment_ids=uuidv7
bench/hour.sh --hosts LIST --dir D --host HOST --memory-mib 1000 -- cold --uuidv7 --accounts 6000000 --connections 16 --allow-expiry --check-interval 1000 --duration 540s
```

| | Three voters on 12 cores and one disk, 260 s | Five separate machines, 540 s |
|---|---|---|
| A voter's final storage; its memory (MiB) | 4,473; 517 resident, and its files leave the page cache every second | 9,150; 1,000 with the page cache |
| Late (%); longest wait (ms) | 0.69; 135 | 1.03; 266 |
| Unplanned changes of primary | 0 | 11 |

The two longer runs below are of release 0.3.0. Each ran once, as a dev cluster with TLS, fsync and emulated links of 1 ms. The nodes and the load generator had 12 cores of a 32-core AMD EPYC virtual machine, and
**shared one disk** with each other and with builds and tests on the other cores. A cgroup limited each voter's memory, page cache included. No backup ran.
[bench/README.md](../bench/README.md#cold-data) has the commands.

### An hour at 100,000 payments/s

Three voters with a build of 0.3.0 had 1,400 MiB each, with `memory_budget: 1216MiB`. The workload had 12 million accounts, time-ordered ids that expire after 620 s, 1% declines, and duplicates
of any age. The disk wrote 270 MiB/s and served 7,400 reads a second. The final check passed: every balance after 360 million payments, one record in 1,000, and all replicas. None failed.

**4.9% were late, which misses the target of 0.05%.** Minutes 37 to 39 had 95% of those. Tests on the other cores then took the machine's load average to 400, and the voters and the store all stalled.
The primary changed once, payments waited up to 82 s, and the shard recovered by itself. The other 57 minutes were 0.26% late, mostly in bursts of 50 to 290 ms.

| Minutes | Late in each minute (%) | Storage of a voter (GiB) | Open files | Most resident memory so far (MiB) |
|---|---|---|---|---|
| 1-10 | 0, 0.59, 0, 0, 0, 0, 0, 0.01, 0.79, 0.08 | 0.5-13.7 | 102-513 | 1,175 |
| 11-20 | 0.21, 0.35, 0.13, 0.09, 0.01, 0.04, 0.08, 0.01, 0.15, 0.17 | 13.5-15.2 | 340-574 | 1,180 |
| 21-30 | 0.22, 0.22, 0.02, 0.02, 0.02, 0.10, 0, 0, 0.05, 0.02 | 13.5-15.4 | 326-532 | 1,180 |
| 31-40 | 0.09, 0.74, 2.71, 0.33, 0, 0.65, **80, 100, 100**, 0.40 | 12.5-15.2 | 327-523 | 1,309, in the stall |
| 41-50 | 0.05, 0.05, 0.01, 0.17, 0.06, 0.01, 0.03, 0, 0.02, 0.17 | 13.7-16.1 | 327-531 | no sample above 1,146 |
| 51-60 | 0.14, 0, 0.03, 0.66, 1.17, 0.95, 1.63, 0.87, 0.32, 0.14 | 13.8-15.5 | 330-547 | no sample above 1,169 |

### Churn on 200 million payments

The churn run passed on a shard that grew from 200 to 224 million stored payments, whose ids were not time-ordered. Each of five voters had 12.2 to 17.2 GiB of storage and 1.5 GiB of memory, with
`memory_budget: 1344MiB`. The build was one of 0.3.0 before a connection's disk reads overlapped.

| 40,000 payments/s for 600 s | |
|---|---|
| Late; failed; longest wait | 0.080%; none; 128 ms |
| Gap at 20 failures; at 10 switchovers | 28-42 ms, and 123 ms once; 9-13 ms |
| Re-parents; failed ones; unplanned elections; snapshots | 590; 0; 0; 0 |
| Most resident memory of a voter | 1,000 MiB |
| Final check | Every balance, one new record in 100, and the checksum of all data on eight replicas |

To fit one machine, the run differed from a real shard in these ways:

- The first 200 million payments had short keys and no memo, and took 65 bytes each instead of 196. Their pointers and filters had the full size. New ids probed those filters, but no request repeated an old payment.
- The voters shared the initial files through hard links, and so the cached pages of those. A new primary was therefore warmer than on its own machine. The five limits together were 7.5 GiB.
- The shard had one relay and two readers instead of 24 distant nodes. Their data was in a tmpfs, without a memory limit.

## Regions

One shard with TLS at 5,000 payments/s for 42 s, from a Go client behind emulated links with 0.1% loss. Each range is over six runs, with four such clusters sharing one 32-core machine.
Every payment and balance was verified, and none failed. [Regions](../docs/regions.md) explains the options.

| rule, and round trip between regions | median latency | write gap at a failure | loss with the primary's region |
|---|---|---|---|
| `majority`, 70 ms | 7-10 ms | the primary's power loss: 34-40 ms | the lag, 114-136 ms in two readings; after a partition, all of it |
| the same with `max_region_lag: 250ms` | 8-10 ms | the primary's power loss: 94-119 ms* | at most 250 ms |
| `region_majority`, 16 ms | 28-39 ms, for a client in another region | its region's power loss: 115-135 ms | none |
| `region_majority`, 70 ms | 146-148 ms, for a client in another region | its region's power loss: 426-579 ms | none |

A client in the primary's region saves one round trip: 23 ms at 16 ms, in one run at 2,000/s.

At 40,000 payments/s under `region_majority` at 16 ms, the target for the loss of the primary's region is a gap of 150 ms. Each row has six runs of 32 s with two losses each, beside two other clusters. No payment was lost or failed.

| shards | cores | median latency | write gap at the loss | at the return to `primary_region` |
|---|---|---|---|---|
| 1 | 10 | 33-43 ms | 94-147 ms | 54-75 ms |
| 4, at 10,000/s each | 16 | 41-45 ms | 51-144 ms, and over 110 in 45 of 48 | 55-82 ms |

| planned change | write gap |
|---|---|
| The return to `primary_region`, at 16 ms | 50-66 ms, which makes 230 to 500 payments wait over 50 ms |
| The same at 70 ms | 192-296 ms |
| `move-region` at 70 ms: the steps before the switchover | at most 79 ms |
| Its switchover, towards the client | 19-89 ms |
| Its switchover, away from the client, of which two round trips are 140 ms | 153-176 ms, in three runs |
| With `max_region_lag`: the first two of those* | at most 115 ms; 94-146 ms |

\* Three runs on 13 cores of a busy machine.

```sh
bench/cascade.sh --data /tmp/data --secure true --topology nearby-voters --rule region_majority --experiment region-loss \
  -- --zone east-a --rate 5000 --accounts 100000 --token-reads 0 --duration 42s    # or distant-voters, or --shards 4
bench/cascade.sh --data /tmp/data --secure true --topology two-regions --settings max_region_lag=250ms --experiment region-move \
  -- --zone home-a --rate 5000 --accounts 100000 --token-reads 0 --duration 42s    # or without --settings
```

## Long links

Three voters, a relay, its reader and a load of 40,000 payments/s share 8 cores of one machine, on tmpfs and with TLS, with a build of 0.3.0. Real packets of 1,500 bytes cross
an emulated link of 50 MB/s, with a round trip of 140 ms, a queue of 50 ms and 0.1% random loss, unless stated. The kernel grants socket buffers of 4 MiB.
Lag is beyond the link's one-way delay, over 20 s.

```sh
go -C bench install ./packetlink ./readerlag
packetlink [-delay 35ms -jitter 10ms] [-loss 1] [-bandwidth 25000000] bench/longlink.sh --data D --seconds 20 --experiment lag|moves|starved|catch-up|snapshot
```

| | Target | 0.3.0 |
|---|---|---|
| Reader lag p99 (ms) | 20 | **12.5**, 11.8, 10.9 |
| At 1% loss | 50 | 14, 12, **22** |
| At 70 ms plus up to 10 ms of jitter each way, while the relay moves every 2 s; on 12 busy cores | | **28**, 20, 26 |
| On that link, while the relay's parent shares one core with four busy processes | | 93, **166**, 114 |
| Catch-up after 22 s, beside the load (1,000 payments/s) | 120 | 137, 138, **137** |
| Snapshot of 0.7 GB over 25 MB/s, without load (% of the link) | 80 | **78**, 84, 84 |

A replica that catches up gets a sixth of `catch_up_bandwidth` while its shard takes writes. On a link with a queue of only 5 ms, a bulk stream
leaves a CUBIC transfer 4 to 7% of the bandwidth ([method](datagram-transport.md#many-streams-on-one-link)).

## Splits

    bench/split.sh --data D [--fill 5s] -- --duration 30s

One shard of eight nodes at 40,000 payments/s on two hash tags, of which one moves. All 16 nodes share one disk of an idle 32-core AMD EPYC virtual machine, with TLS.
A pause is the longest time without an acknowledgement within 250 ms of the cutover.

| | Target | Copy from the log (4 runs) | Snapshots of about 650 MB (3 runs) |
|---|---|---|---|
| Pause of the moved slots (ms) | 50 | 23, 17, 14, 19 | 149, 45, 82 |
| Pause of the others (ms) | none | 10, 6, 7, 14 | 63, 23, 82 |
| Late from the command to its end (%) | 0.01 | 0.17, 0, 0, 0.65 | 3.9, 6.4, 17.6 |
| Duration (s) | | 7.2, 6.9, 7.1, 7.5 | 27, 27, 24 |

With snapshots the targets are missed, and the longest wait was 208 ms. These runs precede the present [freeing of the other side's data](../docs/splitting.md#freeing-the-other-sides-data), whose [first form](split-cleanup.md) stalled one of them for 14.7 s after the split.

With three voters a shard and data on tmpfs (`--topology bench/topologies/three-voters.yaml --fill 1s -- --duration 35s`), three runs paused the moved slots for 13, 12 and 13 ms, and the others for 4, 9 and 6 ms.
No payment was late, neither then nor in the remaining 23 to 26 s while keys were freed, and the longest waited 18 ms. No split has been measured on separate machines.

## Discovery

    go test -tags faults ./test/clients -run '^$' -bench RouteUpdates -benchtime 1x -fleet-shards 8 -fleet-readers 4 -fleet-interval 12s

One run each, with 8 shards of 8 nodes on three cores of a busy AMD EPYC virtual machine.

| | Every node watching the store | Two voters of each shard |
|---|---|---|
| The store's watch events for a zone's drain | 919 | 399 |
| Connections between shards once every node is asked for the topology | 432 | 100 |

What 1,000 gateways cost 64 shards is [only extrapolated](route-subscription.md#result): 0.5 to 0.8 core when idle, against a target of 1. With 50 real gateways and 6 shards, their cost was below the noise, both idle and with every voter dead. `-bench GatewayFleet` measures both.

## Production run

These runs had [the same layout](../docs/performance.md#production-run), on three sets of machines that were not chosen for their hosts.

**All miss the target** of 0.05%, or half of the echo's. Lateness follows the time that the hosts withhold, above all from the application machines.

| | Busy hosts, 60 s, three failures | Quiet voters' hosts, 90 s, three failures* | Starved hosts, 240 s, eight failures* |
|---|---|---|---|
| Late (%) | 5.2, 9.5, **22.0** | 2.6, **5.2**, 2.9, 2.2 | 71 |
| Echo: late (%) | 2.6, 0.7, **2.9** | **1.3**, 1.0, 0.2, 0.8 | 19 |
| Late on the three least starved application machines (%) | 0.04 to **12.1** | 0.08 to **0.53** | 66 to 67 |
| Most processor time withheld from a voter's; an application's machine (%) | 44; 54 | 6; 50 | 63; 41 |
| Median write gap at a failure; worst (ms) | 39, 44, **67**; 376 | 35, **37**, 36, 36; 80 | 349; 10,115 |

\* Before nodes replaced BBR on short links. Half of the shards on quiet hosts avoided starved hosts, and none in the last run. In that run 0.2% of the payments timed out, and the final check was cut off. No payment failed in the others.

On hosts that withheld at most 4% from every machine, one run of release 0.3.0 for 480 s was 0.48% late, and its echo 0.41%.

## Notes on the final runs

- The headline runs measured 79452b88, and those with 29 nodes, the mixed runs and the last two rows of capacity ee5f05fe. One change to elections followed. Overload ran on e13cca2d, regions and long links on e621bbb0, the splits on a disk on 77ded001, and the rest on e573fc19.
- Earlier churn runs had only kills and power losses, and no late payment on a quiet host. The loss of a zone, added here, is what misses the targets with five voters on a disk.
- An import into four shards on 10 cores failed in three runs of three, because the importer did not repeat a write that was refused as an overload. c1fce32e fixes that. The one run after it had 32 cores, so it does not show the fix.
- The withheld share is that of a whole round, which includes the capacity runs beside a churn run.
