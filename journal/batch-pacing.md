# When to cut a frame

## Problem

A voter's processor time depends on the number of frames, not of payments: 0.55 cores at 1,000 payments/s and 0.70 at 40,000/s. The
target is 0.4. In a profile of a voter, applying took 17% and `fdatasync` 16%, and a quarter of all samples were context switches.
On these virtual machines a thread's wake-up is expensive, and a frame causes several.

The first rule was the usual group commit: cut a frame when the previous one is synced locally. With 10,000 connections on tmpfs it
cut 48,529 frames of four payments each in about 8 s. With a slow disk it keeps frames from the voters while the primary syncs.

## Method

A dev cluster of five voters on one otherwise idle 32-core machine, all on one disk (0.2 ms per fsync when alone), with emulated
round trips of 1.24 ms; 40,000 payments/s for 4 s on 100,000 accounts. Variants alternate. The cores include the link and disk
emulation. On a machine shared with other work the same build gave a p99 from 7 to 36 ms, which decided nothing.

## Interval

Six runs each: the median, and the range.

| Rule | p50 ms | p99 ms | Primary cores | Voter cores |
|---|---|---|---|---|
| After the local fsync | 3.42 (3.25-3.68) | 5.38 (4.93-112.6) | 1.50 | 0.71 |
| Every 0.5 ms | 3.43 (3.28-3.55) | 5.14 (4.83-5.50) | 1.63 | 0.78 |
| **Every 1 ms** | 3.58 (3.46-3.71) | 5.07 (4.80-5.54) | 1.44 | 0.70 |
| 1 ms, and voters apply every 8 ms | 3.50 (3.41-3.62) | 5.33 (5.15-5.98) | 1.42 | 0.67 |
| 1 ms on tmpfs | 2.79 (2.70-2.81) | 3.91 (3.73-4.01) | 1.32 | 0.49 |

On this disk the fsync rule already cut about a frame per millisecond, so the interval gains little here. It was chosen because it
bounds the cost on a faster disk, spares the executor a wake-up per fsync, and spaces confirmation rounds by the same rule. A request
that finds nothing in flight is never delayed.

A second series, four runs each, in order. The host was busy during the runs marked *.

| Variant | p50 ms | p99 ms | Voter cores |
|---|---|---|---|
| 1 ms | 3.84, 3.68, 3.63, 4.89* | 14.5, 5.73, 5.95, 234* | 0.75, 0.72, 0.70, 0.54* |
| **and the urgent goroutine is woken last** | 3.71, 3.57, 3.41, 3.41 | 6.43, 5.76, 5.38, 5.15 | 0.73, 0.72, 0.69, 0.68 |
| and `GOGC=400` | 3.69, 3.68, 13.9*, 3.34 | 6.72, 6.30, 69.1*, 5.34 | 0.72, 0.75, 0.45*, 0.66 |
| 2 ms, with the wake-up order | 4.13, 4.06, 8.45*, 3.89 | 5.70, 5.47, 20.5*, 5.31 | 0.49, 0.47, 0.47*, 0.43 |

- **Wake-up order** gains 0.1 to 0.2 ms at the median for nothing. Go runs the goroutine that was woken last on the same thread, and
  that was the applier, ahead of the fsync on a voter and of the replies on the primary.
- **2 ms** takes a third off the voters for 0.5 ms at the median. Its p99 is no worse here, probably because five voters share the
  disk. Latency is the more important target, so the default stays 1 ms and `settings.frame_interval` selects another.
- **Applying less often** saved 0.03 cores, and would add to a failover's backlog. Dropped.
- **`GOGC=400`** changed neither latency nor capacity beyond the noise, and would multiply the heap of 10,000 connections. Dropped.
- **Direct I/O** was a wrong guess. A 12 KiB write and sync cost 109-137 us of processor time buffered, 101-119 us with `O_DIRECT`
  and 98-115 us with `O_DSYNC` too, at the same latency. Not built.

The p99 of 112.6 ms was the first run on a fresh machine, and was not explained.

## Latency against its floor

| Stage | Median ms | How it is known |
|---|---|---|
| Round trip | 1.24 | measured on the emulated link |
| Waiting for the frame to be cut | 0.5 | half the interval |
| Disk | 0.8 | the disk's runs less those on tmpfs; an fsync alone takes 0.2 |
| Wake-ups, sockets, execution and the load generator's tick | 1.05 | the remainder |
| Total | 3.58 | the floor is 1.44 |

Not tried: syncing and acknowledging on the goroutine that receives the frame. It would save two wake-ups per frame, but a stalled
disk would then stop a voter from hearing its primary.

## On separate machines, with the election among the voters

Five voters and the load generator on six virtual machines of 4 cores, TLS, 40,000 payments/s for 20 s on 1M accounts. The variants alternated,
three runs each, in this order. The machines' tunnels use their cores, and the host became quieter over the series.

| Variant | p50 ms | p99 ms | Voter cores |
|---|---|---|---|
| **Defaults** | 9.9, 7.6, 6.7 | 19.7, 15.7, 13.5 | 0.73, 0.66, 0.72 |
| `majority` waits for the primary's fsync | 9.1, 8.2, 5.8 | 20.4, 36.6, 11.1 | 0.62, 0.62, 0.74 |
| Voters apply every 4 ms | 9.9, 7.4, 8.8 | 21.4, 16.5, 19.1 | 0.61, 0.66, 0.64 |
| A heartbeat's acknowledgement waits for the pending fsync | 6.4, 7.0, 6.4 | 15.9, 14.5, 13.1 | 0.63, 0.67, 0.68 |
| `GOMAXPROCS=2` on the voters | 6.1, 5.7, 7.6 | 13.8, 12.2, 16.2 | 0.63, 0.66, 0.62 |
| A frame every 2 ms | 7.7, 7.3, 8.5 | 14.5, 14.4, 16.8 | 0.61, 0.59, 0.65 |
| A frame every 0.5 ms | 9.8, 5.2, 5.9 | 22.0, 11.1, 12.3 | 0.66, 0.83, 0.81 |

No variant comes near 0.4 core, and none is clearly outside the noise in latency, so none was kept. A voter's profile is flat and 47% of it is
system calls: the log's write and fsync 18%, receiving 17%, flushing 17%, applying 16%, the scheduler 9%, growing the memtable 8%, acknowledging 7%.
Reaching the target would take fewer system calls and wake-ups for each frame, as with one thread and `io_uring`. That was not built.

With healthy disks it makes no difference whether `majority` waits for the primary's fsync, which ends before the round trip does. It does not wait, because
a primary with a slow disk then delays no payment and needs no hurried handover. The other form is `Configuration.IsPrimaryOptional` set to false, which format version 1 uses.

## An interval that follows the commit's duration

A fixed interval cannot serve both targets: 1 ms is needed for latency on fast links, and wastes processor time where a commit takes 5 ms anyway. The interval is now half of the
last commit's duration, between one and four times `frame_interval`. A starved machine commits more slowly, and so also gets fewer frames.

Five voters and the load on 8 cores of a busy host, with TLS and emulated round trips of 2.5 ms, at 40,000 payments/s for 6 s. The variants alternated. The cores include the emulation.

| Variant | Primary cores | Voter cores | p50 ms | p99 ms |
|---|---|---|---|---|
| 1 ms | 1.50, 1.43, 1.52 | 0.68, 0.67, 0.71 | 11.8, 10.8, 9.3 | 26.6, 30.7, 26.6 |
| **Half a commit** | 1.27, 1.30, 1.31 | 0.58, 0.59, 0.61 | 12.2, 10.6, 9.0 | 26.4, 24.2, 19.6 |

That is 13% less, and far from 1.5 cores for the shard. Latencies on that host say nothing about the target of 3.5 ms.

A wrong guess was that waking the executor for each group is expensive. Letting requests collect until the open batch is due changed nothing measurable: 1.46 and 1.44 cores against
1.38 and 1.54 with batches, and a lower rate with 500 unpipelined connections that saturated the cores. It was dropped. In a profile of the primary without emulation, execution is 8% of
its time, proposing and sending frames 10%, syncing 12%, reading requests 21% and the scheduler 15%.

## A fixed interval again, of 3 ms

The series above ran on a busy host. These ran on idle ones, at a9887eb, where the setting was the lower bound of the adaptive interval. An interval above a commit's
duration leaves one frame in flight, which the commit itself then paces.

One machine with emulated disks and links of 1 ms, 40,000 payments/s for 10 s, alternating:

| `frame_interval` | Primary cores | Voter cores | p50 ms | p99 ms |
|---|---|---|---|---|
| 1 ms | 1.24, 1.19, 1.17 | 0.65, 0.63, 0.61 | 3.5, 3.4, 3.6 | 5.8, 6.1, 6.6 |
| 2 ms | 1.07, 1.03, 1.06 | 0.47, 0.46, 0.45 | 3.9, 3.8, 3.8 | 6.0, 6.1, 5.9 |
| 4 ms | 1.14, 1.07, 1.15 | 0.47, 0.44, 0.46 | 4.0, 3.8, 4.1 | 6.8, 6.4, 7.0 |

Six virtual machines of 4 cores with TLS, for 20 s, twice each in turn. The second run at 5 ms had a profiler on two nodes.

| `frame_interval` | Cores of five voters | Of their machines, with the tunnels | p50 ms | p99 ms |
|---|---|---|---|---|
| 1 ms | 3.57, 3.37 | 5.2, 5.0 | 5.1, 6.5 | 9.7, 14.1 |
| 5 ms | 3.08, 3.07 | 4.3, 4.2 | 7.1, 6.5 | 12.6, 11.9 |

So the premise of the adaptive rule was wrong: 1 ms is not needed for the p99 on fast links. The rule was deleted, and the default is 3 ms.

In one run each on tmpfs, a pause of about 1 ms after each poll of the event loop took the primary from 1.77 to 1.40 cores with
batching clients, for 0.7 ms. With 1,000 unpipelined connections it gained nothing (2.31, 2.36) and cost 2 ms, so it was dropped. `GOMAXPROCS=2` on the virtual machines
gave 2.88 cores at 5 ms, and a p50 of 11.5 ms.
