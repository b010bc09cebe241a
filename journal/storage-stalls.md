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
