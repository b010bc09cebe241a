# Large requests beside payments

## Problem

One goroutine executed every request in order of arrival, so a `ZREMRANGEBYSCORE` of 98,000 members, or a transaction with 2,000
`SCAN`s, stopped all payments for seconds.

## Options

| option | verdict |
|---|---|
| Lower the limits to what fits in a millisecond, about 256 members | Breaks released programs. Not built. |
| Run the whole request on another goroutine with its keys locked | Records, tokens and collection ids contain the GTID, which is unknown until the end. A transaction with one `TRANSFER` would also lock a hot account for seconds. Not built. |
| Reserve a later sequence and pad up to it, or patch a placeholder GTID | Empty transactions appear in the change feed; patching changes nested lengths. Not built. |
| Precompute only the commands that do not depend on the GTID, and run wrappers and payments at the commit | Chosen. |

Precomputed writes bypass the overlay, since indexing 200,000 of them would itself be a stall. Their keys stay locked until storage has them.
Bursts of medium requests wait in a second queue.

## Results

`go test ./test/ledger -run '^$' -bench Isolation -benchtime 1x`: 20,000 payments/s, 8 nodes that share 32 cores and one disk, no link delay.
Each cell is the payments' p99 in ms in three runs. The first two columns were run alternately for 12 s, the third alone for 15 s.

| beside | first release | precomputation, second queue and pacing | later, with the two fixes below and other changes to storage |
|---|---|---|---|
| nothing | | 4.2, 4.4, 3.7 | |
| three `ZADD`s of 32,767 and their `ZREMRANGEBYSCORE` | 2,982, 3,555, 2,966 | 13.3, 8.2, 8.4 | 20.5, 10.1, 9.5 |
| 2,000 `SCAN`s and a write | 13,238, 22,544, 17,302 | 5.0, 4.0, 4.8 | 5.2, 4.9, 4.8 |
| 200 connections that pipeline `HSET`s of 60 fields | | 8.1, 7.8, 8.1 | 8.5, 8.6, 8.8 |
| `SET` of 8 MiB | | 55, 59, 64 | 44, 62, 29 |
| 13,000 `TRANSFER`s in one transaction | | 11.7, 6.3, 11.3 | 307, 206, 272 |

The three mechanisms were not measured separately. Pacing has a price: 2 sorted set pipelines completed, against 7 to 9.

## What went wrong, and what is left

- The 8 MiB `SET` changed the primary in 3 of 3 runs, and the sorted set and burst rows in 1 of 3. Voters reported a shipment in progress
  only every 50 ms, and frames were built under the replica's mutex (5 to 13 ms on a busy host). After both were fixed, the other rows changed no
  primary, but the 8 MiB `SET` still did in every run. Timing each stage showed the primary's tick late by exactly as long as `frame.Build` took, 19 to 44 ms,
  although no lock was held. Go cannot preempt a copy, so the likely cause is a collection that stopped every goroutine until it ended. With copies in chunks of 256 KiB the primary
  changed in 1 of 3 runs on a busy host, and in that run it had heard no voter. Voters now repeat their acknowledgement while they read a large frame.
- The guess that 1 MiB delays payments by 4 ms is too low when eight nodes share a disk: 8 MiB took about 100 ms. Pacing cannot hide that.
  Only splitting a transaction over several frames can, which changes storage, backups and the change feed.
- The last row became worse between the two measurements, with no change to the executor. A paced request's prefetched values go stale, so the
  executor reads them again itself. Those 13,000 records probably come from the disk now that storage keeps written records out of
  the page cache. Such a request now prefetches again in the background. In one run each on a busy host, that took the p99 from 1,073 to 30 ms.
- Pacing every delay above 3 ms slowed 1 MB `SET`s to 300 ms each. Delays below 7 ms are now exempt; the table predates that.
  That was not enough, since one slow execution passes 7 ms. They are now exempt by size. The first attempt counted the replaced value too, and still took 90 to 210 ms each.
- A pause of up to 8 s exceeded clients' usual timeouts, and a few such requests in a row could reach the second queue's 10 s. A paused `SET` of 4 MiB or more also filled its class's
  bound on pending bytes, so that every `GET` waited with it. Each request now waits at most 1.5 s, outside that bound. The price is more large requests in a run, and so a
  higher p99 for payments than in the table; [measurements-7024824.md](measurements-7024824.md#payments-beside-large-requests) has figures, from busier machines.

# The executor at a change of primary

A new primary waited until storage had applied every inherited frame, and then prefetched for all held requests. It now loads those frames
into its overlay, and voters prefetch for the writes that they hold. `BenchmarkTakeover`, with an in-memory log and engine, takes 0.50, 0.57 and
0.71 ms from the promotion to the first frame, with 200 payments inherited and 800 held.

A deposed primary answered `UNCERTAIN` at once, which stock clients show to the application. With frequent elections that is too often, so it
waits up to 100 ms for the committed history, which says exactly which frames were kept.

# Staged writes

An 8 MiB frame stops payments for 60 to 100 ms. To keep that below 1% of the time, pacing would have to allow one in 10 s, which is beyond clients' timeouts.
Precomputed writes do not depend on the GTID, so they now go ahead in parts of 128 KiB. Storage keeps the parts as elements, which puts them in snapshots for nothing, and applies them at the
transaction. The change feed reads them back from the log. Keeping them only in memory was rejected, because no flush could then happen during a large write.

`BenchmarkIsolation` with 8 nodes and the load on 8 cores of a busy host, on tmpfs, without emulation. Each cell is the payments' p99 in ms. Beside nothing it was 5.0 to 13.0.

| beside | one frame | a part every 6 ms | **a part every 12 ms** |
|---|---|---|---|
| `SET` of 8 MiB, alternating | 64.5, 61.2, 63.2; 69.6, 68.1, 68.6 | 26.4, 28.7, 15.0 | 25.3, 24.2, 20.5 |
| such requests completed in 15 s | 11 or 12 | 29 to 33 | 17 |
| `SET` of 1 MiB | 37.6, 28.8 (with emulation) | 23.8, 14.4 (with emulation) | 13.6 |
| such requests completed in 15 s | 806, 923 | 188, 208 | 121 |
| three `ZADD`s of 32,767 and their removal | | | 22.1 |
| 13,000 `TRANSFER`s; 125 with memos of 64 KiB. Neither can be staged. | 41.5; 76.3 | | |

The target of 10 ms is missed. In a profile, what remains is every replica applying, flushing and compacting the same value at the same moment, on shared cores. Needless elections still happen, in two of
three runs with staging and one of three without; in those whose logs were read, the primary was silent past the timeout. The price is that large writes beside payments get about 10 MB/s.

Each part waits for a commit, which at first had no bound: on a loaded host, `SET`s of 8 MB through the gateway got `UNCERTAIN` from a healthy shard.
A request that is 1.2 s old now sends its rest as one part, which stops payments as a single frame did. The table predates that.

The first version gained little (44 and 65 ms, with emulation), and copied the value several times into fresh memory on each replica while it joined the parts. A series on the shared disk decided nothing, since
its p99 beside nothing was 25 ms. The benchmark's transaction of 13,000 `TRANSFER`s had reused its keys, so the earlier figures above mostly measured duplicates.
