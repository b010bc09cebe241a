# 64 shards at 40,000 payments/s each

## Problem

The fleet had only run at 1,000 payments/s a shard. The target is 2,560,000/s in all through the loss of a zone, with no write gap over
150 ms. The rate was met and the gap was not; [measurements-7024824.md](measurements-7024824.md#fleet) has the figures.

## Sizing

Two rehearsals ran four shards on one group of machines, for 60 s each.

| Rehearsal | Lost zone | Late | Gaps at the loss (ms) | Needless elections |
|---|---|---|---|---|
| Relays without delay | one voter's | 0.75% | 50, 57 | 9 |
| Relays 70 ms away, and Go's flight recorder on | two voters' | 3.4% | 168, 192 | 3, and 11 while the accounts were loaded |

The voters' machines were 50 to 85% busy, of which the network's tunnel took about a core, and the host withheld up to 32% of the time. A machine for
each voter would have been right, but that network delays packets above 256 machines, and no machine has more than 8 cores. The full run therefore kept
four voters on each, and only gave the generators and relays more cores.

## Why the gap was missed

1. **Busy machines cause false alarms.** The first guess was one pause in the runtime or in storage. About 65 execution traces, each taken when a timer was 15 ms late,
   showed no common function: arbitrary goroutines stayed "running" for 15 to 80 ms, as they do when the kernel deschedules their thread. The collector
   waited up to 27 ms to stop the world, mostly while accounts were loaded. A real-time probe on each core seldom saw a stall at those moments.
2. **False alarms raise the timeout, for a minute.** The full run had 111 before the fault. At the loss, the first voters suspected their primaries
   after about 20 ms and the last 160 ms later. Gaps were 36 to 79 ms on 11 shards and 118 to 202 ms on 11.
3. **A slow primary's handover can cost more than its slowness.** The four longest gaps, 389 to 671 ms, all involved one. In the worst, the primary handed over at a round
   trip of 48 ms, and the new epoch waited 650 ms for members that were 110,000 transactions behind. Three came after the zone had returned, when the
   surviving machines also served its catch-up. 8% of the payments were late then, against 3.3% during the outage and 0.6% before it.

Not tried: a shorter hold of the raised timeout, a higher scheduling priority for the nodes, and a lower `catch_up_bandwidth` on shared machines.

## A limit of the harness

Each machine chooses the zone by asking for shard 0's primary. The 16 distant machines chose another zone than the 83 others. They have no process in either, so
the fault was as planned, but check that the voters' machines print the same zone.
