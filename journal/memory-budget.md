# A budget for the whole process

## Problem

A node with `memory_budget: 1344MiB` reached 1,450 MiB, and machines of 1,650 MiB died after 15 minutes at 100,000/s. At least 17% of the payments in that run's first three minutes were late.

Storage took the whole budget but the log's tail, and its optional filters grow into whatever is left. The Go runtime holds another 200 to 250 MiB on a busy primary: the tail of 64 MiB, the overlay, the clients'
buffers, and as much garbage again.

## Options

| option | verdict |
|---|---|
| **Leave a quarter, at most 1 GiB, to the heap** | After 50 s of payments the primary had 1,076 MiB at most, instead of 1,336. In the hour it reached 1,186 of 1,216, and 1,309 while the whole machine stalled. |
| A soft limit on the Go heap | Not built. With many connections the live heap would pass it, and the collector would then take half of the processors. |
| Shrink the cache by the measured resident size | Not built. A burst of requests would evict balances just when they are needed. |

The default's filters now hold a billion payments with random ids instead of 1.4 billion. Four default budgets would still fill a machine of 16 GiB, so the nodes of a host share at most 7/8 of it.

## The first minutes

Those machines were no longer available, so the cause is inferred. Three effects were reproduced on another, in one run each:

1. **No page cache was left.** In a cgroup of 1,450 MiB the old division left about 150 MiB, and 12.4% were late in the first 90 s. The new one was 0.70% late in the first 60 s. Other work shared the disk, which may explain a part of that.
2. **The accounts were loaded faster than the cache grew.** Each evicted account costs a disk read at its first payment, and 12 million accounts at 100,000/s are first touched over about two minutes.
   Mapping memory takes up to 10 ms a megabyte on some virtual machines, and `offheap` pauses for as long again. A segment that has lost entries in this way is now refilled from the disk.
3. **Compactions catch up after a load** without pacing. Three voters then wrote 550 MB/s to their one disk, and 25,000 payments were late within 5 s. Not changed.

| Share of 12 million accounts that the cache lacks after a load of 16 s | before | with the refill |
|---|---|---|
| Mapping at this machine's speed | 2.6% | 1.7% |
| Mapping slowed to 20 ms a megabyte | 47%, and it stays so | 1.6%, 25 s after the load |

## A review of the cache

A model that had not written the cache read it, and found no way to a wrong result: a fill is refused after any later write to its set, and a copy holds each set's lock.
It did find that a resize reversed each set's order, so that the hottest balances were evicted first, and that a refill displaced recent entries and delayed timed flushes.

## The hour and the large churn run

[docs/performance.md](../docs/performance.md#cold-data) has the figures. Only one machine with 48 GB of disk was available, so the hour had three voters on one disk.

- The largest bursts of late payments in its first 13 minutes coincided with slow responses of the disk: a mean of 1.2 to 2.6 ms for a read instead of 0.3, twice while 1.7 GB were being discarded. The later ones were not traced.
- In the three-minute stall, the disk and the sampled voter's cores were nearly idle, while commits took 500 to 1,000 ms and the store lost its leader. The likely cause is kernel threads that waited for the overloaded cores. That is not proven.
- The first load for the churn run was discarded at 120 million payments. None of its keys had the size of the benchmark's, so every new lookup would have skipped the old runs, and the run would have shown nothing.
