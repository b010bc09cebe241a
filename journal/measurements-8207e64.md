# Measurements of releases 8207e64 and 9663aa7

[bench/README.md](../bench/README.md) defines the workload and each term. A payment is *late* after 50 ms. A cell with several values lists
every run, and the worst is in bold. Runs in the same position used the same machines and seed, first with the older release.
Only [the cost of the fixes](#cost-of-the-fixes) was measured on the present code. Every other figure is from release 8207e64 or the named commit before it, beside release 7024824.

## Cost of the fixes

[One machine](#machines), commit 5c50b5a, three alternating runs. Each commit now waits for two fsyncs in a row, [so that damage at the log's end is noticed](bugs/damage-at-log-end.md).
A primary that competes for processors [raises its election timeout](bugs/scheduling-stall-deposes-primary.md) from 20 to 50 ms.

```sh
bench/cascade.sh --data D --primary-cores 0-7 --replica-cores 8-23 --client-cores 24-31 ARGUMENTS
```

| | Arguments | 5c50b5a | 8207e64 |
|---|---|---|---|
| Pipelined capacity (1,000/s) | `--experiment capacity` | 427, 442, **369** | **402**, 470, 468 |
| Median at 40,000/s (ms) | `-- --rate 40000` | 4.9, 4.9, **5.0** | 4.1, 3.7, **4.3** |
| p99 in those runs (ms) | | 8.0, 9.0, **9.3** | 6.8, 6.1, **7.4** |
| Longest gap between writes in four failures (ms) | `--experiment churn -- --duration 50s --faults 4 --fault-kinds kill,power-loss --switchovers 1 --reparent-interval 0 --seed 7` | 63, **69**, 66 | **35**, 32, 33 |
| Gap at the switchover of those runs (ms) | | 8.3, **10.8**, 10.6 | 7.8, **9.4**, 8.4 |
| Longest wait of a payment in those runs (ms) | | 75, 79, **99** | 45, **47**, 39 |
| Payments of those runs that wait over 50 ms (%) | | 0.15, 0.17, **0.22** | 0, 0, 0 |

Every run's check passed. Other tenants delayed the host most in the first run of 8207e64. The speed of the gateway, and of plain writes from direct libraries, was not measured.

## Targets

| Figure | Target | Met |
|---|---|---|
| Late in the [production run](#production-run) | 0.05% | no |
| Late in the [churn run](#churn-and-gray-runs) | 0.01% | in one run of three |
| The same through the gateway; in the gray run | 0.05% | no |
| Gap at a silent failure, median / worst; median at a kill; at a switchover | 30 / 50; 15; 10 ms | no |
| [Direct clients](#direct-clients): late at switchovers; longest wait at kills | 0.05%; 0.5 s | in one run of three on one machine; no |
| One pipelined connection through the [gateway](#capacity-and-cost) | 150,000/s | yes |
| The gateway's processor time for an unpipelined payment | 16 µs | no |
| [Cores](#capacity-and-cost) of five voters; unpipelined capacity; p99 at 40,000/s | 1.5; 300,000/s; 3.5 ms | no |
| p99 [beside the largest request](#payments-beside-large-requests) | 10 ms | no |
| [Growth](../docs/storage.md#large-shards) over ten retention periods; capacity at 2 TB | 5%; 80% | in a scale model of the engine |
| An hour on [cold data](#cold-data) at 100,000/s | 0.05% late | no |
| Capacity over that of [the best peer](#other-systems-and-the-baseline) | 2 times | yes |
| 64 shards through the loss of a zone | 0.1% late; 100 ms | not measured |

## Machines

**Separate machines** are AMD EPYC virtual machines on hosts with other tenants. Their processors differ by up to a factor of two, and the hosts withhold a part
of the time. An fsync takes 0.2 to 1.3 ms. The network is tunnelled, which takes about 1.4 cores of a machine with four voters. A plain TCP echo
between the machines mostly takes 2 to 6 ms. The regions are 70 and 140 ms away, with 0.1% loss and CUBIC. The MTU is 9,000, because with
1,500 bytes the tunnels carry only about one primary's traffic. Settings are those of `cascade init`, with TLS, but `log_retention` is at most 1 GiB to fit disks of 24 GiB.

**One machine** has 32 such cores and one disk. The primary has 8 cores, the other voters 16 together, and the load generator 8. Disks and links of 1 ms
are emulated, which adds processor time. There is no TLS, unless stated.

Each section names the commit that it measured. Every run of `cascade bench` on 8207e64 ended by checking every balance, a sample of the payments' records,
and that all replicas are identical. None found a difference.

## Production run

Four shards at 40,000 payments/s each share five 8-core machines. Each has a relay and a reader 70 ms away, and a backup follows the log. Eight application machines each
send 20,000 payments/s to one shard, from 25 default go-redis pools through a local gateway. Each shard has a re-parent every second. A run lasts 480 s, which is what the
disks hold, with 8 switchovers and 16 failures of a whole machine or zone.

```sh
bench/production.sh --hosts LIST --dir D -- log_retention=768MiB
bench/production.sh --hosts LIST --dir D --host HOST --subnet PREFIX -- churn --seed 14 --start TIME --duration 480s \
  --warmup 10s --rate 20000 --pools 25 --accounts 500000 --token-reads 500 --check-interval 100
```

8207e64 ran **once**, at commit b6ff181. The three runs of 7024824 had other seeds and busier hosts, so the columns do not give a ratio.

| | 8207e64 | 7024824 |
|---|---|---|
| Late (%) | 0.48 | **10.0**, at least 4.1, 5.8 |
| Payments that got an error, of 77 million | 0 | 0, unknown, 0 |
| Write gap at a failure, median / worst (ms) | 43 / 100 | |
| Longest write gap at any change of primary (s) | 0.19 | 0.38, unknown, **1.3** |
| Longest wait of a payment (s) | 0.30 | |
| Unplanned changes of primary | 50 | **61**, unknown, 40 |
| Snapshots | 0 | 0, unknown, 0 |
| Largest lag of a reader (s) | 4.5 | |
| Echo: late (%) | 0.41 | 0.56, unknown, 0.80 |
| Most processor time withheld from a voter's or application's machine (%) | 4 | 12, 10, 8 |

Unplanned elections coincide with 63% of the late payments. The echo of one voter's machine was 1.8% late, and that of the others 0.01 to 0.11%.
The result varies greatly with the hosts: six runs of earlier commits of 8207e64 were 0.26 to 6.1% late. The [journal](production-run.md) has every run.

### One shard on one machine

At commit e444e1d, 50 default go-redis pools send 40,000 payments/s through one gateway for 75 s, with TLS. A run has one failure of each of the five kinds, three switchovers,
and a re-parent every second. The voters have 16 cores, and the load and gateway the other 16.

```sh
bench/cascade.sh --data D --secure true --gateway true --primary-cores 0-15 --replica-cores 0-15 --client-cores 16-31 \
  --experiment churn -- --library go-redis --duration 75s --faults 5 --switchovers 3 --seed 61
```

| | 8207e64 | 7024824 |
|---|---|---|
| Late (%) | 0.000, **0.204**, 0.000 | 0.219, **0.552**, 0.073 |
| Longest wait (ms) | 51, **130**, 45 | 183, **369**, 77 |
| Median latency (ms) | 8.2, **9.1**, 7.9 | 5.0, 5.4, **5.6** |
| Write gap at the 15 failures (ms) | 26 to 35 | 34 to 43 |

## Churn and gray runs

These runs are of commit 7ff40df, before the last changes to elections, disk reads and long links. One shard of 29 nodes on 17 machines takes 40,000 payments/s for 600 s. Each voter has 6 cores, and the 24 relays and readers share eight machines of 2 cores.
The Go client has 8 connections, and sends the payments of each 0.2 ms together. Through the gateway, an untuned valkey-go pipelines them.

```sh
bench/machines.sh --hosts LIST --dir D --host HOST --subnet PREFIX [--gateway true] -- churn --seed 51 --start TIME --warmup 10s --check-interval 20
```

| Late (%), seeds 51 to 53 | 8207e64 | 7024824 | Echo in 8207e64's runs | Most time withheld in them (%) |
|---|---|---|---|---|
| Churn | **0.116**, 0.008, 0.087 | 0.050, 0.168, **0.740** | 0.011, 0.000, 0.004 | 4, 6, 19 |
| Churn through the gateway | **0.27**, 0.21, 0.08 | 100, 100, 100 | 0.004, 0.002, 0.005 | 14, 11, 2 |
| Gray, two runs | 0.86, **1.80** | 0.12, **1.65** | 0.005, 0.038 | 15, 15 |

7024824 cannot emulate slow reads, so its gray runs lack that fault. It caused 72 and 94% of the late payments in 8207e64's. A connection's reads now overlap:
on one machine, 10 s of such reads make [71 payments late instead of 393,884](cold-reads.md).

| Write gap in the three churn runs, median / worst (ms) | 8207e64 | 7024824 |
|---|---|---|
| 48 pauses, power losses, partitions and lost zones | 37 / 146 | 49 / 102 |
| 12 kills | 39 / 46 | 48 / 72 |
| 30 switchovers | 13 / 127 | 19 / 40 |

No node needed a snapshot. The p99 during re-parents was 0.97 to 1.08 times the p99 without, and 1.1 to 1.8 times through the gateway. Three distant nodes on two cores
cannot always keep up: readers fell behind by 5 to 128 s at worst in a run (7024824: 4 to 237 s). Five of 4,769 valid re-parents timed out, under a parent that was behind.

## Direct clients

50 default go-redis cluster clients send 40,000 payments/s to one shard with TLS, without a gateway. Every 30 s there is a switchover, or with `--fault-kinds kill` a kill.

| One machine as [above](#one-shard-on-one-machine), commit 594f581, `--experiment direct` | 8207e64 | 7024824 |
|---|---|---|
| Switchovers for 60 s: late (%) | 0.072, **0.42**, 0.001 | 0.73, **1.63**, 0.47 |
| One kill in 30 s: late (%) | 4.4, **7.4**, 7.1 | 2.6, **12.0**, 5.3 |
| Its longest wait (s) | **2.5**, 2.5, 2.4 | 1.5, **3.0**, 2.0 |

The runs on separate 8-core machines last 120 s. They are of commit 7ff40df, which forwarded without standby connections and gave handshakes more processors.
The command is the production run's, with `--shards 1 --gateway false -- direct`.

| Separate machines | 8207e64 | 7024824 |
|---|---|---|
| Switchovers: late (%) | 1.1, 13.4, **19.3** | 3.7, **16.3**, 12.6 |
| Echo: late (%); most time withheld (%) | 0.1, 0.2, 2.8; 5, 17, 51 | 0.9, 0.4, 0.8; 14, 16, 11 |
| Kills: late (%) | 7.1, 15.5, **18.4** | 10.3, **21.3**, 17.7 |
| Kills: longest wait (s) | 2.5, 2.7, **2.8** | 2.7, 3.9, **4.3** |

Any delay makes the pools open thousands of TLS connections, which can still cause an election on a starved machine. After a kill, go-redis also dials the dead
address for half a second. Use the [gateway](../docs/clients.md#gateway).

## Capacity and cost

| Separate machines, five voters, 60 s | 8207e64 | 7024824 |
|---|---|---|
| One valkey-go client through the gateway (1,000 payments/s); 8 cores, commit 7ff40df | 193, 166, **153** | **30**, 34, 33 |
| Cores of the five voters at 40,000/s, without relays or emulation; 4 cores, commit e444e1d | **3.3**, 3.2, 3.1 | **4.6**, 4.4, 4.2 |
| Median in those runs (ms) | **8.0**, 6.3, 5.6 | 4.9, **5.0**, 4.6 |
| p99 in those runs (ms) | **14.2**, 10.8, 8.7 | 9.0, **9.1**, 8.3 |

```sh
bench/production.sh --shards 1 ... -- capacity --library valkey-go --duration 60s --token-reads 0
bench/hour.sh ... -- steady --rate 40000 --duration 60s
bench/cascade.sh --data D --primary-cores 0-7 --replica-cores 8-23 --client-cores 24-31 ARGUMENTS
```

| One machine, commit e444e1d, alternating runs of 6 to 15 s | Arguments | 8207e64 | 7024824 |
|---|---|---|---|
| Pipelined capacity (1,000/s) | `--experiment capacity` | 460, 432, **427** | 455, **335**, 424 |
| One payment in flight on each of 4,000 connections (1,000/s) | the same, and `-- --connections 4000 --batch-size 1` | 194, **168**, 172 | 179, **118**, 126 |
| On each of 500 (1,000/s) | | 95, 83, **81** | 96, **81**, 101 |
| p99 at 40,000/s (ms) | `-- --rate 40000` | 5.9, 6.6, **7.8** | 6.5, 6.8, **7.5** |
| Cores of the five voters in those runs | | 2.9, 3.2, **3.3** | 4.6, 4.6, **4.7** |

The gateway takes 31 to 39 µs of processor time for an unpipelined payment, half of it in the
kernel ([method](streaming-gateway.md)). A voter's cost depends on frames, not payments, so `frame_interval` trades latency for cores. 8207e64's default is 3 ms, and 7024824's was 1 ms.
The journal compares [each frame's cost](replication-io.md) and [each stage of a failover](liveness-policy.md) with its floor.

## Other systems and the baseline

One machine, commit 842ecc3, alternating runs of 10 s. Each system has a primary and four replicas, and waits for three durable copies ([settings](../bench/README.md#peers)).
The [baseline](baseline.md) ran as a dev cluster with its own load generator and a `memory_budget` of 256 MiB, where 8207e64 has 4 GiB.

```sh
bench/peers/compare.sh --prefix P --data D --shapes "128x128 500x1" --duration 10s -- --primary-cores 0-7 --replica-cores 8-23 --client-cores 24-31
```

| 1,000 payments/s | 128 connections with 128 payments in flight each | 500 connections with one each |
|---|---|---|
| 8207e64 | 465, 440, **367** | 94, **87**, 90 |
| The baseline, ba66cb3 | 40, 39, **38** | **41**, 43, 43 |
| Valkey 9 | 81, **72**, 88 | 36, **35**, 39 |
| PostgreSQL 18, one synchronous commit for each pipeline | **34**, 35, 35 | 15, **13**, 14 |

## Payments beside large requests

`go test ./test/ledger -run '^$' -bench Isolation -benchtime 1x` sends 20,000 payments/s for 15 s while another connection repeats a large request. Eight nodes and the load
shared 8 cores of a busy host, on tmpfs, at commit 074ac5e. Since then, a write that has waited 1.2 s sends its rest at once, which can stop payments for up to 100 ms.

| Beside | Payments' p99 (ms) |
|---|---|
| Nothing | 5 to 13 |
| `SET` of 1 MiB | 14 |
| `SET` of 8 MiB; two runs changed the primary | **25**, 24, 21 |
| Three `ZADD`s of 32,767 members and their removal | 22 |
| A transaction with 13,000 `TRANSFER`s | 42 |
| A transaction with 125 memos of 64 KiB | 76 |

## Cold data

Each of these ran once, as a dev cluster with TLS, fsync and emulated links of 1 ms. The nodes and the load generator had 12 cores of a 32-core AMD EPYC virtual machine, and
**shared one disk** with each other and with builds and tests on the other cores. A cgroup limited each voter's memory, page cache included. No backup ran.
[bench/README.md](../bench/README.md#cold-data) has the commands.

### An hour at 100,000 payments/s

Three voters at commit 0809f32 had 1,400 MiB each, with `memory_budget: 1216MiB`. The workload had 12 million accounts, time-ordered ids that expire after 620 s, 1% declines, and duplicates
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
`memory_budget: 1344MiB`. The build had the storage of commit dfa29a4, before a connection's disk reads overlapped.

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

## Long links

Three voters, a relay, its reader and a load of 40,000 payments/s share 8 cores of one machine, on tmpfs and with TLS, at commit e2cd7d6. Real packets of 1,500 bytes cross
an emulated link of 50 MB/s, with a round trip of 140 ms, a queue of 50 ms and 0.1% random loss, unless stated. The kernel grants socket buffers of 4 MiB.
Lag is beyond the link's one-way delay, over 20 s.

```sh
go -C bench install ./packetlink ./readerlag
packetlink [-delay 35ms -jitter 10ms] [-loss 1] [-bandwidth 25000000] bench/longlink.sh --data D --seconds 20 --experiment lag|moves|starved|catch-up|snapshot
```

| | Target | 8207e64 | 7024824 |
|---|---|---|---|
| Reader lag p99 (ms) | 20 | **12.5**, 11.8, 10.9 | **12.1**, 10.9, 11.7 |
| At 1% loss | 50 | 14, 12, **22** | 14, 13, **99** |
| At 70 ms plus up to 10 ms of jitter each way, while the relay moves every 2 s; on 12 busy cores | | **28**, 20, 26 | 688, 679, **710** |
| On that link, while the relay's parent shares one core with four busy processes | | 93, **166**, 114 | **1,968**, 252, 139 |
| Catch-up after 22 s, beside the load (1,000 payments/s) | 120 | 137, 138, **137** | 189, 198, **188** |
| Snapshot of 0.7 GB over 25 MB/s, without load (% of the link) | 80 | **78**, 84, 84 | 84, 82, **81** |

Catch-up is slower than in 7024824, because a replica gets a sixth of `catch_up_bandwidth` while its shard takes writes. On a link with a queue of only 5 ms, a bulk stream
leaves a CUBIC transfer 4 to 7% of the bandwidth ([method](datagram-transport.md#many-streams-on-one-link)).

## Not measured on release 8207e64

MySQL, the peers' failover gaps, the fleet, the durability rules, reads and the change feed were
[measured on earlier releases](measurements-7024824.md).
