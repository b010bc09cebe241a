# Storing payments with time-ordered ids

## Problem

An expired payment kept 31 bytes of disk and 1.6 of memory, so at 40,000/s digests alone filled 2 TB in 19 days. A new id probed a filter of every age, and
with a quarter of them in memory, capacity fell to 15%.

## Options

Each run records the range of its keys' times, and goes once all of it has expired. The options differ in which runs are merged. The figures are means of the second
and the tenth retention period of `BenchmarkGrowth -benchtime 5000000x -uuidv7 -expire`, with the catalog's writes, one run each. `timedSpareRunCount` selects among the first three.

| option | filters (KB) | files | bytes written for each payment | verdict |
|---|---|---|---|---|
| Time ranges on the usual tree (0 spare runs) | 1,148 to 1,370 | 329 to 377 | 337 | A leaf's run spans most of the retention period, so it keeps expired pointers for long. |
| A partition for each flush, never merged (unlimited) | 880 to 880 | 257 to 250 | 262 | The cheapest while ids arrive in order. But 2 TB is 9,000 partitions: each `SCAN` reads all, and one old id in each flush makes every old lookup do so too. |
| **Leaves merge only at 32 runs (28)** | 919 to 916 | 268 to 264 | 319 | Partitions that size themselves to between 1/8 and 1/32 of the data. A path has about 40 runs at most, whatever the ids. |
| Partitions of a fixed width of key time | | | | Not built. Without retention their number has no bound, and a flush of late ids would write a file for each. |

Timed payments have their own tree and record files, so that no permanent digest keeps a file alive. Their pointers hold the time, 6 bytes: a compaction or a scan
can then drop an expired one whose file is gone.

Addresses had 48 bits, which 40,000 payments a second use up in 15 months. Timed pointers have a variable length.

## Wrong guesses and failures

- **The scale model cannot give a speed.** At 1/128 it spent 7 to 11 µs a payment, because each cost per file was 128 times as frequent. `BenchmarkCapacity` now runs at full scale on the model's files.
- **Its first result was 15 µs against 4 to 6.** The fill had ended just as the tree gained a level, and the run paid for thousands of tiny compactions. A real shard also rewrites
  all its pointers each time that it grows fourfold, but at the pace of its writes. The figure of 84 to 96% omits that, and the merges below the top levels, which are estimated at 0.5 µs a payment.
- **A commit is linear in the number of files,** tens of milliseconds at 16,000 with Pebble's share. At the peak rate there is one every few seconds, so it stays.
- **A third tree would have slowed random ids,** which then probe the balances' filters too. Each run therefore also records the sizes of its keys, which nearly always tell the two apart.
- **Five of fourteen mutants seemed to be killed, by a panic that was not theirs.** The flush sealed a copy of the record writer when the open file expired. Three others survived, and later one of the five. Each of those now has a test.
