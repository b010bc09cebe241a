# The storage layout

Unless stated, figures are from `BenchmarkPayments` (1M accounts, 512 MiB budget, 100 payments a frame, data in the page cache) on 8 cores of
a 32-core AMD EPYC virtual machine that ran other tests at the same time. Runs of one binary differed by up to 40%, so only
large differences mean anything. CPU is per payment and includes background work and the kernel.

## Problem

The plain layout (commit 3da5fbc: every key in Pebble, prefixed by its hash, with Bloom filters on all levels) was correct and
far too slow. Over 3M payments it spent 26 µs applying each, 82 µs on its three reads, and wrote 1,196 bytes. A replica may
spend 10 µs on everything. (On an idle machine, over 2M payments: 15-19 µs and 47-68 µs, against 1.7-2.2 µs and 0.9-1.1 µs now.)
Random ids put every flush across the whole key range, so compaction rewrote the 170-byte
records again and again, and each read built an iterator over every level.

## Roofline

On this machine a dependent load from memory takes 350 ns (240 ns with huge pages), an overlapped one about 10 ns, and the
first touch of a page 2.5 to 9 µs per 4 KiB.

| per payment | what cannot be avoided | floor | reached |
|---|---|---|---|
| Three reads | One miss for each balance and one for the id | 0.7 µs one by one; under 0.2 µs overlapped | 1.8 µs; 0.95 µs with `Prefetch` |
| Apply | 170 bytes into the page cache and on to the device (0.6 µs in the profile), and three table updates | about 0.7 µs | 2.0-2.8 µs; 3.1 µs over 24M payments |
| Bytes written | The record, an index entry, and about one distinct balance per flush | 205 | 260; 322 over 24M payments |
| Memory | 0.5% false positives need 7.6 bits an id | 1 byte | 1.9 bytes |

## Options

| layout | verdict |
|---|---|
| Plain Pebble | Built; above. |
| A write-back balance table over Pebble, with a separate record store | Not built. An absent payment id must also be looked up among Pebble's keys, which needs a second filter, and every uncached balance would cost a Pebble read. |
| One on-disk hash table | Not built. Each payment dirties a random 4 KiB page. |
| Size-tiered runs over the whole hash range | Not built. At 10 billion payments the largest merge takes 170 GB of spare disk, holds two copies of the filters, and must run beside smaller ones. |
| Runs in a trie of hash prefixes, records inline | Built. Over 10M payments it wrote 513 bytes and took 3.4 µs, and each further level rewrites the record again. It uses 8% less disk. |
| The same with records in append-only files (chosen) | 296 bytes and 2.7 µs in the same test. A further level costs 17 bytes. |

Keys need no order, which is what makes the trie possible: hashes are uniform, so splitting by prefix needs no statistics, every
compaction has the same small size, and a lookup computes its bucket where an SSTable searches an index.

The fan-out, which is also the number of runs that triggers a merge:

| fan-out | bytes written, 3M / 10M payments | reads, 3M (two runs) / 10M |
|---|---|---|
| 2 | 350-360 / not run | 1.6, 1.7 µs / not run |
| 4 (chosen) | 262 / 296 | 1.7, 2.0 µs / 1.6 µs |
| 8 | 245 / 259 | 2.1, 2.2 µs / 2.4 µs |

8 writes less, but at 10 billion payments a path would have about 18 runs against 11, and each costs a disk read for 0.5% of payments.

## What each part gains by itself

One part removed at a time, 3M payments, two runs each.

| variant | apply, µs | three reads, µs |
|---|---|---|
| Everything | 2.4, 2.8 | 2.0, 1.7 |
| No cache | 1.8, 2.2 | 7.2, 8.2 |
| No filters | 2.1, 2.5 | 9.3, 8.4 (from the page cache; far more from a disk) |
| No prefetch instructions | 3.3, 3.7 | 1.9, 1.7 |
| No huge pages, no pre-faulting | 3.0, 3.4 | 2.5, 2.3 |
| Fresh memory for each memtable | 2.8, 2.6 | 1.6, 1.5 |
| One reference count for all readers (4 goroutines) | 2.2, 2.1 | 2.5, 2.8 |
| `Prefetch` before the reads of 1 payment | | 1.3, 1.2 |
| `Prefetch` before the reads of 10 payments | | 1.0, 0.9 |

Recycling memtables took apply from 3.5 to 2.6 µs when it was added. Pre-faulting, added later, removes most of the same cost, so
what recycling still gains is within the noise; it stays because pre-faulting blocks `Apply` for milliseconds.
A branch-free merge loop measured 2.4 against 2.6 µs, also within the noise.

## The log's fsync beside flushes

An otherwise idle machine, 40,000 payments/s for 15 s, and an 8 KiB write and fdatasync every millisecond (`-probe-sync`). Three
alternating runs; p50 was 0.23-0.28 ms in all.

| background writes | p99, ms | p99.9, ms |
|---|---|---|
| Buffered, one fsync at the end | 2.2, 1.4, 2.8 | 14.7, 11.2, 14.0 |
| Write-back started every 256 KiB | 0.5, 0.5, 1.1 | 4.5, 3.1, 3.6 |
| The same, paced (chosen) | 1.3, 0.8, 1.3 | 2.4, 1.8, 2.6 |

Early write-back is most of the gain. Pacing was expected to help everywhere, but it trades p99 for p99.9: more fsyncs meet a
flush, and each waits less. It stays because a disk with a bandwidth cap should suffer more from bursts, which was not measured.
The same comparison on the shared machine showed only noise, with p99 from 4 ms to 1.5 s.

## Wrong guesses

- **Coalescing hot balances in the memtable** looked essential and was dropped. Appending every version costs about 60 bytes a
  payment and gives consistent reads for nothing: a view is just a size of the arena. The flush still writes only the newest version.
- **Page faults, not instructions, were the first bottleneck**: a quarter of `Apply` was `memmove` into fresh pages.
- **Pre-faulting the cache in one `madvise` call caused failovers** in 4 of 6 runs of a real cluster. The call held the address
  space's lock for 317 ms; the Go runtime blocked in `mmap` with its own heap lock held, and the primary fell silent. The storage
  benchmark showed nothing. Memory is now mapped and freed a few MiB at a time.
- **Growing the cache under `Apply`'s lock** was meant to be too rare to matter, but a full 64 MiB cache is two million entries to
  copy. The copy now runs beside `Apply`, which writes through to both caches.
- **Scaling the split size with the memtable** saved 5% of the writes at a 256 MiB budget, for four times the files and no less CPU. Reverted.
- **Pacing by the last memtable's fill rate alone** is too slow after an idle period. A flush now also compares its progress with the
  next memtable's fill.

## Two stores, one commit point

Elements need order, and Pebble is good at it. Written live, Pebble could flush them ahead of the keys, and after a crash the state
would be no prefix of the log until replay caught up; a checksum or a restore in that window would be wrong. So element writes wait
in a copy-on-write B-tree and reach Pebble in the same batch as the catalog. In one run an element cost 6 µs to apply and 8 µs to read.

A checksum that followed pointers would make 10 billion random reads. The checksum is a sum, so the catalog keeps the sum of each
record file's dead records, and a scan adds whole files and subtracts it: 4 s for 24M payments.

## Do the tests find bugs?

Of nine mutants, five failed the first test suite: both of the cache's sequence checks, dropping tombstones early, skipping fsync,
and treating equal hashes as equal keys. Three survived and got tests: updates during cache growth, sealing the record file at an export,
and back-pressure. The ninth removes a directory sync that Pebble happens to repeat. The damage test found that Pebble does not mark a
truncated table or a missing marker file as corruption, so a node would have exited where it should rebuild itself.

## In a cluster

In a dev cluster at 40,000 payments/s with a 256 MiB budget, the profiles of two voters gave storage 2.6 and 2.8 µs a payment
(0.11 core), about a quarter of the process.

## Not measured

The largest run had 24M payments. Sizes and speeds at 10 billion are extrapolated. No run here limited the page cache.
