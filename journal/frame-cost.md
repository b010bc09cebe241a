# The wait for a frame, and what a frame costs

## Problem

At 40,000 payments/s the median was 4.9 ms against a target of 3, and five voters took 2.4 cores against 1.7. A payment waits half a commit for its frame. More frames shorten that wait, and cost processor time.

## Method

The dev cluster's emulation takes a fifth of the voters' time, and without it there is no link delay, so frames come three times as often. The kernel had no `netem`. `bench/cores.sh` therefore runs plain nodes,
and delays their links by 1 ms in a proxy process. All four voters are that far from the primary, so its latency is higher than a dev cluster's.

An idle machine of 32 cores with one disk, 4 s a run, `GOMAXPROCS` of 24, three runs of each variant in turn. The variants were switches in one build.

| variant | median (ms) | p99 (ms) | primary's cores | a voter's | all five |
|---|---|---|---|---|---|
| before | 5.6, 6.1, 5.8 | 8.1, 8.9, 8.2 | 1.09, 1.16, 1.10 | 0.36, 0.41, 0.39 | 2.53, 2.80, 2.66 |
| the executor sleeps until 32 requests wait, or the frame is due | 6.1, 5.9, 6.5 | 9.2, 8.5, 9.9 | 1.09, 1.05, 1.16 | 0.40, 0.39, 0.43 | 2.69, 2.61, 2.88 |
| that, without any heartbeat | 6.3, 6.1, 6.3 | 9.2, 9.2, 9.7 | 1.10, 1.07, 1.09 | 0.41, 0.39, 0.40 | 2.74, 2.63, 2.69 |
| that sleep, and **a timer slack for Go's monitor thread** | 6.3, 6.2, 6.4 | 9.9, 8.9, 9.5 | 1.07, 1.01, 1.11 | 0.30, 0.29, 0.31 | 2.27, 2.17, 2.35 |
| those two, a frame every 2 ms | 5.8, 4.8, 5.5 | 8.5, 7.0, 10.5 | 1.23, 1.03, 1.20 | 0.37, 0.30, 0.35 | 2.71, 2.23, 2.60 |
| every 1.5 ms | 5.6, 5.1, 5.6 | 8.5, 9.0, 9.8 | 1.31, 1.27, 1.30 | 0.42, 0.39, 0.42 | 2.99, 2.83, 2.98 |
| every 1 ms | 5.3, 5.5, 5.8 | 8.4, 8.5, 9.9 | 1.39, 1.46, 1.42 | 0.45, 0.47, 0.46 | 3.19, 3.34, 3.26 |
| those two, no second fsync, 3 ms | 5.2, 5.3, 5.4 | 7.9, 8.1, 7.9 | 1.05, 1.05, 1.04 | 0.29, 0.28, 0.28 | 2.21, 2.17, 2.16 |
| no second fsync, 1 ms | 4.4, 4.2, 4.3 | 6.5, 6.9, 6.7 | 1.36, 1.37, 1.38 | 0.40, 0.40, 0.40 | 2.96, 2.97, 2.98 |
| no second fsync, 0.6 ms | 4.2, 4.2, 3.9 | 6.3, 7.1, 7.0 | 1.63, 1.61, 1.47 | 0.50, 0.49, 0.44 | 3.63, 3.57, 3.23 |

## What it shows

- **Only the slack gains.** It takes a quarter off a voter, and was built. The executor's sleep and the heartbeats are below the noise, so neither was changed. I had expected 0.07 core from each.
- **With two fsyncs, frames below 2 ms buy nothing.** A voter's two fsyncs on the shared disk probably take longer than the interval, so frames queue there instead.
- **One more frame costs a voter about 0.2 ms and the primary 0.55 ms**, by the last rows, if a frame is cut about every 3 and every 1.1 ms. At 3 ms that is 0.45 of the 2.2 cores.
  So even the C loop's 101 µs on every voter would leave about 2.1 cores. The rest is the cost of payments and of ticks.
- **Idle cores are expensive.** The first variant took 1.97 cores in one run in which all processes shared five cores, with 200,000 accounts.

In a profile of that run, no part is large:

| voter | % | primary | % |
|---|---|---|---|
| Go's monitor thread, before the slack | 22 | Go's scheduler | 22 |
| Two `fdatasync` calls, with three waits each | 20 | Reading, parsing and prefetching | 22 |
| Applying | 15 | Executing and shipping | 16 |
| Go's scheduler | 8 | The log | 12 |
| Writing the log | 6 | Applying | 5 |
| Reading and decoding | 8 | Acknowledgements | 5 |
| Acknowledging; the mark in `/dev/shm` | 4; 3 | Go's monitor thread | 5 |

## Not built

| design | why not |
|---|---|
| Linux AIO with an eventfd | Its gain was to be the monitor thread, which the slack has taken. The flush would move to a kernel worker, which only hides its cost. `io_submit` can also block, outside Go's scheduler. |
| Ship each frame to one distant voter in turn | It needs three syncs for each frame in place of five, but then waits for one given voter, not the fastest of three. A plain interval with as many syncs waits only 0.3 ms longer. |
| Seal one batch in the fsync of the next | It helps only while syncs run back to back, by a computed 0.3 ms. |
| Execute on the goroutine that reads the request | The executor may wait for the disk, and its wake-ups turned out to be cheap. |

## Decision

`frame_interval` stays 3 ms. 2 ms gains up to 0.7 ms for 0.25 core, and meets neither target. Who needs the latency sets [`single_fsync`](single-fsync.md) and 1 ms. **Both targets are missed.**
