# Keeping bursts away from payments and heartbeats

## Problem

1,000 connections that each pipeline 1,000 reads of 1 KB made up to 128 goroutines prefetch at once, and put half the memory
budget in the executor's queue in front of every payment. Go has no priorities, and polls the network only when a processor
runs out of work or every 10 ms. With a failure timeout of 20 ms, a long run queue is a failover.

## Options

| Option | Verdict |
|---|---|
| A lower fixed limit on the connections that read storage | Right for cached data, but cold reads need dozens in flight. Not built. |
| A turn that expires after 1 ms, taken as waiting for the disk | On a saturated machine every turn expires, which adds load. Not built. |
| Fair queueing by connection | A payment connection at peak uses far more time than each of 1,000 readers, so it would be the one throttled. Not built. |
| A queue for each class of request, with a limit that follows the runtime's count of runnable goroutines | Built, with a bound on each class's bytes in the executor. |

## Result

A primary on 4 cores, 20,000 payments/s for 4 s, and the burst above repeated for 3 s. Three alternating runs on an idle machine.
The second row also has the executor's deferral of large requests and its bounded prefetch buffers.

| Version | Payments' p99 (ms) | Primary's memory (MB) | Reads a second |
|---|---|---|---|
| First release | 4,588; 4,915; 4,358 | 3,325; 3,056; 3,207 | 300,000 to 365,000 |
| With turns | 8.4; 8.4; and a run with a failover, whose slowest payment took 9.6 | 255; 250 | 337,000; 361,000 |

The turns alone, before the executor's changes, cut the growth of memory in `TestBurstOfPipelinedReadsStaysWithinBudget` from
1,776 to 140 MiB. They cost pipelined payments about 4%: 508,000 to 520,000 a second against 525,000 to 552,000.

## What the turns missed

With the 20 ms timeout, 3 of 15 runs at saturation still changed the primary. An execution trace of one such run on a shared
machine showed the clock and all four senders runnable for 24 ms, of which 9 ms were a stall of the whole machine. Turns bounded
the goroutines that parse, but not those of 4,000 new connections, nor those that write replies. A full local run queue
spills into the global one, which a busy processor visits once in 61 switches.

Replies are now written by at most three quarters of the processors, which yield between batches. The accept loop yields to
each new connection, and TLS handshakes take turns too.

Afterwards the primary stayed in all 12 unpipelined runs at saturation. It changed in 1 of 3 runs with TLS at over twice the capacity,
during which the host withheld the processors for 5 s in all. It also changed in 3 of 9 pipelined runs. In the two of those that
recorded it, the change was outside the measured load, so while accounts were loaded or replicas verified. The cause is not known.

Allowing 64 MiB of pipelined payments in the executor in place of 16 lowered the closed loop's p99 from 63-68 to 45-48 ms, and its rate from
494,000-521,000 to 466,000-494,000 a second. The lower bound stays, because a single payment queues behind those bytes.

## Known limits

- A burst of payments delays other payments. That is overload, which [fair-shares.md](fair-shares.md) confines to one account.
- Sixteen requests after a payment run in its class, whatever they are.
