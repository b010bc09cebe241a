# An event loop for client connections

## Problem

Each connection had a goroutine, which asked for a turn only once it was running. A burst of requests or handshakes therefore filled Go's run
queues, and heartbeats waited in them: 4 of 11 bursts in the burst test deposed the primary. At 40,000 single payments a second, the
serving path alone made 55,000 context switches a second.

All figures are from one 32-core AMD EPYC virtual machine, over loopback. Its other cores were busy, which roughly doubled every cost, so
compare only within a table.

## Options

| Option | Verdict |
|---|---|
| A callback library | The parser, TLS handshakes and blocking commands would all need state machines. Not built. |
| One loop for each core, with its own connections | Every commit would wake every loop. Not built, so its gain in cache locality is unmeasured. |
| Coroutines (`iter.Pull`) on workers that share a queue and start on demand | Built. Connection code stays sequential, and the same pool type replaces the dispatcher and the turn queues. |

## Processor time at 40,000 payments/s

The server and the executor with null storage and a commit after 1.5 ms, on 6 cores, without TLS. Cores used in three alternating runs:

| | 500 connections, single payments | 4 connections, 4 payments a write |
|---|---|---|
| A goroutine for each connection | 2.93, 2.84, 2.87 | 1.38, 1.28, 1.38 |
| The loop, and an executor that wakes once for each frame (not measured apart) | 2.14, 1.97, 2.16 | 0.92, 0.89, 0.88 |
| and its epoll instance armed only while it waits (kept) | 1.98, 1.91, 1.79 | 0.86, 0.86, 0.89 |
| and at least 250 µs between polls | 1.87, 1.90, 1.87 | 0.90, 0.87, 0.88 |
| or 500 µs | 1.83, 1.73, 1.81 | 0.77, 0.79, 0.79 |

Pacing the polls was expected to be the large gain, but a busy loop batches by itself. It adds latency, so "Remove the event loop's poll
interval" removed it. The loop raised the median latency of single payments by about 0.5 ms, probably because one worker writes most of a frame's
replies. Batches were then halved to 16 jobs, which was not measured by itself.

## Capacity

One run each, on an 8-core primary without TLS, while the host withheld 9 to 17% of the time. **300,000 single payments a second was not shown.**

| Connections x payments in flight | Before | After |
|---|---|---|
| 4,000 x 1 | 97,000/s | 119,000/s |
| 128 x 128 | 266,000/s | 267,000/s |

The primary used 6.2 cores, so the client's 4 may have been the limit. System calls are 46% of the profile, two thirds of that the send. The
rest is flat, and mostly first accesses to memory. Go's scheduler is 3%.

With a generator in C and 800 connections, a primary on 4 cores served 96,000 and 110,000 a second, at 29 and 27 µs each. Batches of 64 jobs gave 111,000 twice.
300,000 on 8 cores would need 26 µs with no idle time. With 4,000 connections replies took over 40 ms, so the kernel acknowledged each request in a packet of its own, and a payment cost 44 µs.

## Bursts

With the whole test cluster on 4 cores, the burst test still failed in 1 of 23 runs. A flight recorder then saved 44 heartbeat intervals above 13 ms.
All but 2 overlapped a garbage collection, and in most the heartbeat's timer fired late. Replies grew by `append`, which left
four times their size as garbage.

Allocating them at once cut the burst from 6.6-8.4 s and 99-105 MiB to 5.5-6.8 s and 85-87 MiB. Its effect on heartbeats could not be measured
apart, because by then a primary with a bulk load stated the 300 ms timeout. With that, 12 of 12 runs passed. A `timerfd` in place of Go's timer
made no difference in them, and was dropped. Intervals of up to 19 ms remain before the primary has noticed the burst.

Pipelined reads of an 8 MB value deposed the primary in 1 of 2 runs, and in 0 of 2 once storage copied it in preemptible parts.
The loop alone did not keep the primary during `valkey-cli --pipe` of five million `SET`s on 3 cores. That took the longer timeout.

## Overload

Once a request was refused, the rest of its pipeline still queued, only to be refused in turn. A connection that kept its socket full never
paused, and so spent its whole share on errors while others succeeded. Those requests are now refused at once. This was found by reading;
the saturated hour of [cold-reads.md](cold-reads.md) was not repeated.
