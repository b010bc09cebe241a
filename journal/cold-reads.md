# Balances that are read from the disk

## Problem

Runs of two minutes held 100,000 payments/s with cold accounts, because the runs that hold the balances still fitted the page cache. Balances share their
buckets with the pointers to payments, so after a few more minutes every miss of the cache is a disk read.

| Offered | Cores | Accounts; share cached | Memory (MiB) | Result |
|---|---|---|---|---|
| 100,000/s | 8 | 16 million; 70% | 2,200 | 0.6% late for 6 minutes, then a backlog that never cleared, at 67,000 to 120,000/s. Stopped after 30 minutes. |
| 50,000/s | 6 | 10 million; 60% | 1,550 | 0.2% late for 8 minutes, then saturated. It fell to 30,000/s once the filters outgrew their share of the budget. |
| 100,000/s | 8 | 12 million; 80% | 1,750 | 22% late in the first 8 minutes. Stopped. |
| 60,000/s | 8 | 10 million; 80% | 1,600 | Held for the hour. 0.008% late for 16 minutes; 37% in the last 4, without all filters. |

The first guess was the disk, but one of these disks gave 73,000 random reads a second, and the saturated primary made 17,000, with only two in flight on average. Its machine
was 18% idle and 17% waiting for I/O. `pread` was 28% of its profile, 40 µs for each read that reached the disk. Up to 16 goroutines shared a group's reads, but a goroutine
keeps its processor during a short system call, so few reads overlap, and heartbeats queue behind them.

## Options

| Option | Result |
|---|---|
| `readahead` for every key of the group, then read in order, with no other goroutine | 92,000 to 99,000/s against 38,000 and 48,000, on a busy machine. A replay of old payments would then wait for each record in turn. |
| The same, with goroutines only once a payment's own key was slow (chosen) | 73,000, 163,000 and 144,000/s against 53,000, 48,000 and 91,000, alternating, on a busy host. |
| `io_uring` with direct I/O | One system call for a group, and no page cache to reclaim. It bypasses the file system interface that the fault tests use. Not built. |
| Balances in runs of their own | The page cache would hold several times as many. It is a new storage format. Not built. |

Those figures are closed loops on 3 million accounts with a budget of 256 MiB, while the runs were evicted from the page cache ten times a second. With cached accounts,
six pairs of runs gave ratios from 0.64 to 3.3, with a median of 0.91, so the noise could hide a cost.

On the machines of the third run above, the next build, with this change, took the first 8 minutes from 22% late to 3.3%. [measurements-7024824.md](measurements-7024824.md#cold-data) has the whole run.

## What else the runs showed

- In the saturated hour, 9,501 payments exhausted the client's retry timeout of a minute, while others succeeded. Overload is not shed fairly. Not investigated.
- Filters grew by 2 bytes for each payment, but 10 million accounts added about 80 MB, because a balance has an entry in several runs.
- The script that empties the backup's objects failed on a renamed file, and stopped the backup in the first two runs. Restarted 14 minutes later, the backup found the log
  purged and began a new generation with a snapshot of 13 GB, as designed.
- With 1 GiB of log, about a minute's worth, one backup fell behind the purge during a snapshot. It then went through the snapshot of each further donor, for 2 to 4 minutes each, although
  the donor's first answer had said that the log was gone. It should begin a new generation at once. Not fixed.
- A disk near 20% free space changes between `ok` and `low` several times a minute, with a warning each time. The level has no hysteresis. Not fixed.
- The quiet hour had 8 needless elections. In two, the primary itself heard nobody, which points at the network's tunnel. Three coincided with the start of a fleet
  and with its zone loss, on what may be the same hosts. The others are unexplained; [fleet-under-load.md](fleet-under-load.md) has traces of similar ones.

## Without timing

The executor used to time a payment's reads, and overlapped the rest only after one took 60 µs. Storage now says which keys need a file, so every group with cold keys reads ahead
from its first payment, and a single payment's two accounts overlap too. Other goroutines start only for cold payment keys. The gain was not measured separately.

## Balances in runs of their own

The floor is one read for each account that memory cannot hold, and about 26 bytes of memory for one that it can. `fio` gave the price of a random 4 KiB read, on four cores of a busy virtual machine, in one run of 3 s each:

| method | reads/s | processor time |
|---|---|---|
| `pread`, one thread | 5,900 | 52 µs |
| The same with `O_DIRECT` | 5,300 | 49 µs |
| `pread`, 16 threads | 41,000 | 33 µs |
| `io_uring` with `O_DIRECT`, 32 at a time | 47,000 | 7 µs |

Direct I/O alone gains nothing: the cost is each sleep and wake-up. `io_uring` saves that only for batches, and a group of unpipelined payments has one or two misses. It remains unbuilt,
and is the next step for a shard whose active accounts far exceed its memory. Avoiding reads came first.

`BenchmarkPayments` with 12 million accounts, 14 million payments, a budget of 1,280 MiB and data in the page cache; one run each:

| build | misses for each payment | the same after a restart | apply; three reads (µs) |
|---|---|---|---|
| 7024824, random ids | not counted | not counted | 4.1; 3.4 |
| Separate runs, UUIDv7 | 0.17 | 2.0 | 3.7; 4.1 |
| Also a cache of up to half the budget, refilled at a start | 0.008 | 0.008, after 8 s | 2.7; 2.2 |

Separation by itself does not reduce the misses. It lets the balances' filters come first in memory, so a miss is always one read, and it makes the refill a scan of the balances instead of all pointers.
The cache is in eight segments because growing from a quarter to half of the budget would otherwise need both at once.

A wrong guess was that the page cache would then hold the balances cheaply. Tiered compaction keeps several versions of each, so the cache is the denser place.

The conversion writes each new value to both families until the old ones are copied. Reading both during the conversion was the first design, but a deletion in one family must
then hide an entry in the other. Its test found that a compaction which had to keep its deletions was scheduled again for ever.

## Slow reads on the primary

Reads of 10 ms made 72 to 94% of the gray run's late payments, and the primary stayed. The first guess was a missing step-down. But a connection waited for each group's reads before it
parsed the next group, and with random ids nearly every group has a false positive. So eight connections could not carry 40,000/s, although the disk could.

Late payments in one fault of 10 s at 40,000/s, on five voters with eight cores and data in a tmpfs; one run each:

| build | reads of 10 ms | 18 ms | 30 ms |
|---|---|---|---|
| Groups read in turn | 393,884 | | |
| A group is queued while its reads run | 28 | 7,469 | 84,518 |
| Also, the primary's latency counts two reads in a row | 71, and it stays | 0, after a step-down | 44, after a step-down |

The age of one read in progress is below the limit for most of that read, so even 30 ms caused no step-down. The host withheld up to 15% of the time around that run, which may have contributed.

| rejected | why |
|---|---|
| Count the clients' whole wait for the disk | A replay of old payments queues on any primary, and would move the role in circles. |
| Queue every group at once | The executor refuses what waits for 1 s. With at most 512 keys being read, the rest of a burst stays in its sockets. |
| Refuse a group whose own reads take 1 s | Built by accident; a test caught it. The retry would repeat the reads. |

An overload of 150,000/s for 45 s, on 12 million accounts with 700 MiB of memory, was 58% late, and had no change of primary and no failed payment.

## Release 0.5.0 at 100,000/s

Both runs are shorter than the hour, with the memory scaled down so that the data is nine or ten times as large. Each ran once, and passed its checks. **Both miss the target of 0.05%.**

| | One machine | Separate machines |
|---|---|---|
| Voters; accounts; duration | 3 on one disk; 3 million; 260 s | 5 with a disk each; 6 million; 540 s |
| Memory of a voter (MiB) | `memory_budget` 448, resident 517; its files left the page cache every second | 1,000 with the page cache; `memory_budget` 768 |
| Storage of a voter at the end (MiB) | 4,473 | 9,150 |
| Time withheld (%) | about 20 | 5 to 18 from the voters, 20 from the generator |
| Late (%); longest wait (ms) | 0.69; 135 | 1.03; 266 |
| Late while the data was small (%) | 2.7 in the first minute | 2.1 in the first three minutes |
| Late near the end (%) | 0 in the last 110 s | 0.44 in minutes 7 and 8 |

Lateness fell as the data grew, so cold reads are not its main cause. The primaries that handed over reported reads of at most 7 ms, except once 56 ms together with an fsync as long.
The rest follows the hosts: when sampled in a bad minute, the generator's withheld 53%. Unplanned elections coincided with 29% of the late payments on separate machines. Six of those 11 were
[handovers for one overdue commit](gray-failures.md), three of them at a wait below 30 ms, which no longer causes one. No change to storage was tried, since neither run could have shown its gain.
