# Comparing with TigerBeetle

## Problem

The target is a lead of 2 times over TigerBeetle in write gap, latency and capacity, side by side and at the same concurrency. The only earlier figures
were of an untuned cluster without link delay, and Cascade had not run beside it. [bench/README.md](../bench/README.md#tigerbeetle) has the settings.

## Result

Cascade with accounts and statements is the closer equivalent, and increasing ids are TigerBeetle's best case. Ratios are of medians.

| | Cascade with accounts | TigerBeetle | Ratio | Cascade's worst over its best | 2 times |
|---|---|---|---|---|---|
| Capacity, 32 cores and one disk | 279,000/s | 101,000/s | 2.8 | 2.4 | met |
| The same against one replica, alone on the disk (one run) | 279,000/s | 162,000/s | 1.7 | 1.6 | **missed** |
| Capacity, 7 busy cores and tmpfs | 111,000/s | 106,000/s | 1.0 | 0.7 | **missed** |
| Median latency at 40,000/s | 4.8 ms | 21.4 ms | 4.5 | 4.4 | met |
| p99 | 10.4 ms | 146 ms | 14 | 8.7 | met |
| Write gap at a kill, 7 busy cores | 82 ms | 329 ms | 4.0 | 2.9 | met |
| Write gap at a pause, 7 busy cores | 75 ms | 320 ms | 4.3 | 3.6 | met |

**The lead in capacity comes from more cores and from the shared disk.** A TigerBeetle replica has one thread. Cascade's primary took 4.2 to 4.7 cores and each other voter 1.7 to 1.8, with the emulation of links and disks.
During TigerBeetle's runs the disk wrote up to 1.2 GB/s, and its rate fell to 13,000 to 25,000/s in single seconds. Its documents require a disk for each replica.
One replica without replication estimates what such a cluster could reach at best. Cascade's five voters still share the disk in that row.
With plain balances, Cascade's ratios are 3.9 against increasing ids, 5.6 against random ones, and 2.4 against the single replica.

## What differs in the work

| | Cascade | TigerBeetle |
|---|---|---|
| A payment | Text keys, a random id and a memo of 100 incompressible bytes | A record of 128 bytes, with no memo |
| Indexes | By payment key. With accounts, a statement line with the new balance for each of the two accounts | By id, debit account, credit account, amount, ledger and code. It also records both balances after each transfer |
| Rules | Checks the payer's balance, and with accounts the currency, floor and freezes | Checks the ledger and the flags. The accounts here have no limit |
| Batches | The primary batches the commands of any number of connections | The client batches; a cluster accepts 64 sessions with one request each |
| Replication | The primary executes, and voters apply the changes | Every replica executes |
| A commit | Three of five copies, and two fsyncs in a row | Three of five copies, written with direct I/O |
| Failure detection | Tens of milliseconds | Three times the recent interval of the primary's messages, which counts as at least 100 ms |
| Client here | The Go client, in the load generator | The Node.js client, behind a pipe |
| Check | Every balance, every 20th payment, and that all replicas agree | Every balance, and the number of payments reported as new |

Neither used TLS. TigerBeetle's write gap is a choice of its failure detector, not a cost of its work.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| 0.17.10, built in its release mode without extra assertions | 0.18.2, the newest | It needs Zig 0.16, which was not available. Its changelog claims gains, such as 6.6% for one change. |
| The official Node.js client | The official Go client | The Go module was not available. The module `bench` now also builds without cgo. |
| `peerbench`'s generator | `tigerbeetle benchmark` | The same payments, the same open loop and the same detector of gaps. |
| The signal comes 10 s into the load | 5 s | A Cascade process counts as starved for its first 10 s. Two trials at 5 s had gaps of 41 and 70 ms. |

**The client is not the limit.** At about 120,000/s each of two Node.js processes took a quarter of a core, and each replica 75 to 89%. On one replica on tmpfs, `tigerbeetle benchmark`
with two clients and a million uniform accounts gave 168,000/s. `peerbench` gave 137,000 and 221,000/s with two sessions, and 248,000/s with four. Those were single runs of 3 to 5 s on busy cores, and show only the same order of magnitude.

## Tuning

Five replicas, increasing ids, a cache of 2 GiB, tmpfs and 7 busy cores, in two runs of 5 s.

| Sessions | Capacity at 128 x 128 (1,000/s) | Median at 40,000/s (ms) | p99 (ms) |
|---|---|---|---|
| 1 | 98, 117 | 21, 35 | 139, 195 |
| 2 | 119, 121 | 27, 25 | 159, 133 |
| 4 | 104, 111 | 41, 40 | 198, 179 |
| 8 | 79, 79 | | |
| 3, each with one batch of 5,461 | 108, 131 | | |
| 2, each with one batch of 8,189 | 98, 110 | | |
| 2, without link delay and its proxy | 120, 120 | 37, 24 | 145, 137 |
| 2, with them, alternating with the row above | 88, 105 | 44, 38 | 238, 183 |

Capacity uses two sessions. Latency uses one: the runs do not separate one from two, but the primary stalls for 10 ms at random when several committed requests wait, and one session never has several.
The link delay and its proxy may cost TigerBeetle up to a quarter of its capacity on those cores. Its experimental options, such as those for that stall, kept their defaults.

**Wrong guesses.** Full batches of 8,189 were expected to be best, and were not. The first write gaps were measured with one session, and two of six took 630 ms, probably a further retry of the client.
With four sessions none did, so the ratios use those. An idle machine was expected to lower TigerBeetle's latency far below that on busy cores, and it stayed at 21 ms.
A single replica on tmpfs had a median of 2.5 ms and a p99 of 38 ms in one run of 3 s, so most of the median comes with replication. Its cause was not isolated.

## Every run

All runs passed their checks, and no payment failed. *Withheld* is the host's share of the time that the machine's processors wanted to run, over a whole run with its setup.

### 32 cores and one disk

Commit f4b8b614, in three rounds of 8 s after 2 s of warm-up, with an fsync of 0.34 ms. Other work was limited to a few cores. All builds of Cascade have a `memory_budget` of 4 GiB and their own load generator.
TigerBeetle kept its first primary in every run. [docs/performance.md](../docs/performance.md#other-systems-and-the-baseline) has the command.

| 128 x 128 | 1,000 payments/s | p99 (ms) | Withheld (%) |
|---|---|---|---|
| Cascade | 409, 377, 397 | 60, 64, 60 | 5.1, 8.5, 7.7 |
| With accounts | 322, 279, 252 | 73, 84, 181 | 1.7, 3.6, 11.9 |
| TigerBeetle, increasing ids | 101, 103, 87 | 319, 1,122, 782 | 0.9, 0.8, 0.8 |
| TigerBeetle, random ids | 63, 71, 76 | 399, 346, 774 | 1.1, 0.4, 0.4 |
| 9663aa7 (0.4.0) | 406, 460, 420 | 64, 93, 121 | 9.6, 1.4, 5.0 |
| ba66cb3 (the baseline) | 67, 77, 81 | 918, 713, 528 | 2.9, 3.0, 0.8 |
| One replica of TigerBeetle, increasing ids, no pinned cores | 162 | 167 | not recorded |

| 40,000/s | Median (ms) | p99 (ms) | Late (%) | Withheld (%) |
|---|---|---|---|---|
| Cascade | 4.2, 4.5, 4.0 | 8.5, 9.9, 7.8 | 0 | 1.4, 0.8, 0.8 |
| With accounts | 4.8, 4.2, 4.8 | 9.5, 10.4, 15.7 | 0 | 2.6, 0.7, 2.8 |
| TigerBeetle, increasing ids | 21.1, 21.6, 21.4 | 146, 165, 137 | 28, 28, 28 | 0.8, 0.2, 0.4 |
| 9663aa7 | 4.1, 3.7, 4.4 | 7.1, 6.4, 10.4 | 0 | 4.1, 0.5, 2.1 |
| ba66cb3 | 3.2, 3.1, 3.6 | 6.3, 6.1, 8.7 | 0 | 0.6, 0.3, 2.0 |

Cascade has 5.1 times the baseline's capacity, but the baseline's median is 1 ms lower. Its capacity is 0.94 of 9663aa7's. The ranges overlap, and the host withheld more from it in two rounds, so a loss of that size is neither shown nor excluded.

### 7 busy cores and tmpfs

Builds shortly before that commit. Servers and clients shared the cores with each other and with other work, so Cascade's gaps are two to three times [those on an idle machine](../docs/performance.md#failovers). The host withheld at most 2.2%.

| | Cascade with accounts | TigerBeetle, increasing ids | TigerBeetle, random ids |
|---|---|---|---|
| Capacity (1,000/s) | 75, 111, 115 | 106, 99, 107 | 63, 58, 63 |
| Median at 40,000/s (ms) | 4.9, 5.2, 4.5 | | 35, 35, 48 |
| p99 (ms) | 15, 18, 14 | | 148, 169, 179 |
| Write gap at a kill, one session (ms) | 75, 107, 82 | 634, 338, 312 | |
| Write gap at a pause, one session (ms) | 59, 75, 88 | 628, 369, 323 | |
| At a kill, four sessions, after those runs | | 314, 353, 329 | |
| At a pause, likewise | | 320, 313, 412 | |

A single replica with increasing ids reached 162,000/s there too, in one run.

### Valkey and PostgreSQL

Commit 06903330 on another idle machine of the same kind, in three rounds of 5 s, with at most 0.2% withheld.

| 1,000 payments/s | 128 x 128 | 500 x 1 |
|---|---|---|
| Cascade | 430, 415, 424 | 78, 73, 74 |
| Valkey | 96, 99, 97 | 39, 39, 36 |
| PostgreSQL with the commit barrier | 36, 34, 35 | 13, 15, 14 |

Without pipelining the lead over Valkey is 1.9. Release 0.3.0 had reached [87,000 to 94,000/s](measurements-8207e64.md) in that shape on another day, and Valkey the same as now. The two releases did not alternate in it.

## Not measured

Write gaps on an idle machine; TigerBeetle with a disk or a machine for each replica, with six replicas, or without pipelining; and runs long enough for either system's data to outgrow its memory.
