# A gateway that ticks on one thread

## Problem

A gateway took about 40 µs and 0.45 context switches for an unpipelined payment. Each payment passed through four goroutines: the event loop's poller, the stream's writer, its reader and a worker.
Each woke the next, and Go woke another thread to look for that work. On a busy host, every such wake-up can [take milliseconds](where-the-time-goes.md).

## Design

The writer already waited 0.8 ms between batches. A request can as well spend that time in its client's socket. While 16 requests are in flight and the loop keeps up, it therefore ticks:

1. It polls its clients once in each 0.8 ms, woken by a `timerfd`. [An earlier attempt](streaming-gateway.md#processor-time) to poll less often had added latency; Go's own timers round up to a millisecond.
2. It sends their requests itself, without blocking. What the kernel does not take is left to the stream's goroutine.
3. The goroutine that reads a frame's replies writes them to the clients.

A worker starts only if 64 jobs are queued, or after 0.6 ms of work. A tick that leaves jobs behind, or finds no request, returns the loop to polling at each event.
A single client and a saturated gateway thus run as before, and nothing measures the load or changes `GOMAXPROCS`.

## Each change by itself

25 default go-redis pools sent 20,000 payments/s to three voters with TLS on tmpfs. The gateway had four cores of an idle 32-core AMD EPYC virtual machine. Its time is that of 2.8 s of steady load, from `schedstat`.
Three alternating runs; the rows below the fourth used a second cluster at the same time.

| Design | µs a payment | Context switches a payment | Median (ms) | p99 (ms) |
|---|---|---|---|---|
| Without ticks | 41.2, 41.5, 35.9 | 0.45, 0.44, 0.51 | 4.2, 4.1, 3.9 | 7.0, 7.5, 6.7 |
| Step 1 | 33.6, 33.3, 30.8 | 0.30, 0.30, 0.31 | 4.3, 4.2, 4.0 | 7.5, 7.9, 6.0 |
| Steps 1 and 2 | 34.0, 31.9, 30.6 | 0.23, 0.22, 0.23 | 4.4, 4.1, 4.0 | 8.5, 6.0, 6.5 |
| **All three** (kept) | 30.7, 24.9, 25.9 | 0.09, 0.09, 0.09 | 4.4, 3.9, 3.9 | 8.3, 5.8, 6.1 |
| with a worker only from 256 jobs or 2 ms | 29.9, 25.0, 26.3 | 0.08, 0.09, 0.09 | 4.4, 3.8, 3.8 | 8.8, 5.8, 5.7 |
| with ticks of 0.5 ms | 32.6, 28.7, 26.2 | 0.11, 0.12, 0.13 | 4.0, 3.6, 3.5 | 7.8, 5.2, 4.9 |
| with `GOMAXPROCS=1` | 26.4, 26.5, 25.2 | 0.07, 0.06, 0.07 | 4.2, 4.0, 3.9 | 16, 24, 17 |
| Without ticks, `GOMAXPROCS=1` | 33.5, 30.9, 30.2 | 0.15, 0.17, 0.18 | 4.2, 4.1, 3.9 | 15, 18, 19 |

The first plan was to raise and lower `GOMAXPROCS` with the load. It would gain almost nothing beside the ticks, and one processor triples the p99, probably because the collector then shares it.
Ticks of 0.5 ms take 0.3 ms off the median for about 2 µs, but send the primary 60% more batches, whose cost there was not measured.

## Capacity and failures

On four cores of the busy machine, alternating closed loops of valkey-go gave 123,000, 141,000 and 133,000 payments/s without ticks, and 127,000, 130,000 and 137,000 with them.
A churn run there with go-redis at 6,000/s, three faults and three switchovers failed no payment, and verified all 342,000. It had no run without ticks beside it.

## What remains

**The target of 18 µs is missed.** A profile on the busy machine counted 2.3 system calls a payment, of which a `recvfrom` and a `sendto` are necessary. They took 7% and 32%, and `epoll_pwait` 4%.
That puts the floor at about 11 µs, as the [C echo](streaming-gateway.md#processor-time) did. Go's scheduler is down to 5%, and allocation takes 5%.
The rest is flat: no function of the gateway has over 1.6%, and the largest are those that first touch a part of a connection or request. Reaching 18 µs would mean halving all of that.
