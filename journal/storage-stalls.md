# Stalls on the disk side, and cold accounts

Runs at 40,000/s on virtual machines had unexplained stalls of 50 to 115 ms. A temporary build logged each call over 15 ms to the log's sync, `Apply`, the
replica's step, the mapping of memory and the removal of files. Another process timed its own sleeps and fsyncs, and sampled the node's blocked threads.
Each row below is one run on five voters, so the machines differ between rows.

| suspect | finding | change |
|---|---|---|
| Flushes and compactions delay the log's fsync | A wrong guess: the slowest sync in 100 s at 40,000/s took 19 ms. | None. |
| Removing a file of 256 MiB | Takes up to 132 ms, off every critical path. The slowest sync of that run, at 100,000/s, took 38 ms. | None. Truncating in steps would damage the exports that link the file. |
| Doubling a memtable's index | `Apply` stopped for over 40 ms 4 to 8 times on each voter, for up to 187 ms, and on all voters at the same frame. Most of it was mapping fresh memory. It recurred, because the flush timer freed the spare memtable at this load. | Memory is mapped in the background, slots move eight at a time, and the spare stays. The slowest `Apply` in 60 s then took 35 ms. |
| Mapping the grown cache | The primary's step waited 55 to 61 ms in two runs, and threads were blocked in `mmap`. Mapping holds the address space's lock. | A pause after each huge page. Its gain has not been measured. |

The pauses of `Apply` made no payment late by themselves, but they would delay a successor. In the first run the primary was twice replaced for its silence while neither its process nor its
disk had stalled, which leaves the tunnelled network. The original stalls are therefore only partly explained.

## Cold accounts at 100,000/s

All runs had a budget of 256 MiB, about 1 GB of memory with the page cache, a backup and the scrub.

| cores | accounts | build | result |
|---|---|---|---|
| 4 | 20 million | before | About 30,000/s. The primary read 60 MB/s of single buckets. |
| 4 | 3.1 million | before | 92,000/s, 86% late. The primary's machine was 80% busy. `Get` was a quarter of the node's time. |
| 8 | 3.1 million | growth without pauses; written records leave the page cache | 100,000/s, 0.011% late. The changes' own gains are not separated from that of the cores. |
| 8 | 3.1 million | the same, retention of 20 s | 100,000/s with 1.2 GiB instead of 2.8, but 11% late, most of it in 15 s after the first files were packed. |

Packing read each file at full speed through the page cache, which is the likely cause of the last result: it evicts the runs that hold the balances. It is now paced, and evicts what it has read.

A voter's profile at 40,000/s had 0.46 core of samples: 0.06 in `Apply`, 0.08 in a flush, 0.12 in the log's sync, and 0.08 in receiving frames. Half of `Apply` is the stall of its first access to a
hash table. Storage alone therefore cannot take a voter from 0.69 core to 0.4: the rest is a cost of each frame.

## The processor time of a payment

At 40,000/s the engine took 2.6 to 4.6 µs a payment on a loaded host, against about 2 at full speed. A quarter was in the prefetch instruction itself, up to 200 ns each. The likely
cause is that it waits for a nested page table walk.

| change | result |
|---|---|
| Records skip the cache; a balance of unchanged size is overwritten in place; a flush prefetches two lines of each entry, not four | 1.6 and 2.0 µs against 2.1 and 2.0 at full speed. At 40,000/s, 4.6 against 4.5 for 7024824: no gain. |
| Prefetches in a loop of their own, so that their walks overlap | 2.36-2.54 µs against 2.62-2.83, in three simultaneous pairs at 40,000/s |
| A fast path for one-byte sizes in `Write.Decode` | 4.56 against 4.59 µs. Dropped. |

What remains is about five random memory accesses in `Apply`, two in the flush, and 0.5 µs in `write`. Fewer would need balances that bypass the memtable's index.

At full speed, beside other users of the disk, several runs had `Apply` wait 0.06 to 3.5 s for a flush. A flush then takes as long as filling the next memtable. One of three runs of 7024824 waited 0.23 s. No run at 40,000/s had such a wait.

In the end, at full speed with random ids, three alternating runs gave 2.4-2.9 µs to apply against 2.0-2.9 for 7024824, and 689,000-730,000 payments/s against 551,000-589,000. `Apply` itself is faster, but the total is not measurably lower.
A checksum took 1.6-1.8 s against 2.5-2.8, with read-ahead and one read of the clock in 1,024 entries; the two gains were not separated.
