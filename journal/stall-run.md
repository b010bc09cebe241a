# What the stall run can reach

## Problem

The stall run was 0.40 to 0.53% late against a target of 0.02%, and nobody knew why. Each voter stops for 10 to 100 ms about once a second.

## The trace

Two clusters ran side by side on an idle machine, each on 16 cores, with TLS and one disk, at 40,000 payments/s for 20 s with seeds 7 to 12. One had the rule that lengthens the timeout when threads wait for processors, and one did not.

| | default | always 15 ms |
|---|---|---|
| Late (%) | 0.36, 0.19, 0.09, 0.18, 0.13, 0.04 | 0.02, 0, 0.13, 0.29, 0.27, 0.14 |
| Mean | 0.16 | 0.14 |
| Failover, medians: detection; election; first commit (ms) | 18; 3.6; 4.9 | 16; 3.8; 5.0 |

Of about 430 failovers, nearly all made no payment late. I classified the three largest late periods of each run:

| cause | share of the late payments | what happens |
|---|---|---|
| The winner stalls within about 30 ms of its campaign | about half | Two failovers in a row take 55 to 80 ms. |
| Three voters are stalled at once | about a third | No quorum exists. Once one resumes, it listens for a whole timeout before it suspects the primary. |
| No voter has been healthy for 2 s | about a tenth | The timeout is then 300 ms, so the stall is waited out. |

I had expected the lengthened timeout to be the cause. It is on five busy cores, where it was 31 to 34 ms: at 20,000 payments/s, one run was 0.65% late with the rule and one 0.03% without. It stays, because fault tests on shared cores need it.

## The floor

Over 40,000 s of such stalls, three voters are stopped together for so long that any system with majority commits has these late payments:

| time from the third voter's return to the reply | late (%) |
|---|---|
| 6.5 ms, a plain commit | 0.007 |
| 15.5 ms, with an election that starts at once | 0.015 |
| 25 ms | 0.031 |

So the target leaves 0.005% for everything else.

## Options

The simulator ran the same stalls for 1,500 s each, and counted a gap beyond 42 ms as late. Its elections are quicker than real ones, so 83% of its late time had three stalled voters. Chance moves a figure by about 0.015.

| design | late (%) |
|---|---|
| Unchanged | 0.081 |
| A voter that stalls for under 12% of the time counts as a healthy successor | 0.106 |
| A candidate gets 15 ms in place of 20 | 0.093 |
| Both | 0.084 |
| A new primary gets 10 ms at first | 0.077 |
| Every primary gets 10 ms | 0.083 |
| A voter that resumes and finds two pre-votes joins them at once, in 3,000 s | 0.059, against 0.078 |

Only the last gains, and by the shares above it would take a tenth off the real run. It makes a voter suspect a primary that it has not listened for, so I did not keep it. **The target is missed eightfold, and no shorter timeout reaches it.**
What might: two primaries that both take each payment, so that one stall needs no election. That is another protocol.

## A winner that fails too

One run had shown payments that stayed late for 618 ms after a gap of 67. It did not recur in one traced run with five such failures, whose longest wait was 116 ms on five busy cores.
That run's start showed a candidate: while the pools opened their connections, payments waited for up to 270 ms between go-redis and the gateway. A gap that is longer than any before makes the pools grow in the same way.

Linux doubles a process's descriptor table on demand, and each doubling from 256 to 4,096 stopped the allocation of descriptors for 24 to 39 ms here. Gateways and nodes now grow the table at their start.
An application has the same pauses, unless its pools have been that large before.

The larger part is the library's own work. In the warm-up of each of six later runs on an idle machine, payments waited for up to 790 ms between go-redis and the gateway, while the shard committed the slowest of them within 10 ms.
To tell the two apart, 50 go-redis 9.24 clients on two cores opened 80 connections each at once, and sent one `PING` on each. The server had two other cores. Three runs of each, in turn:

| ms until all 4,000 are answered | the gateway | a stub that answers every command at once |
|---|---|---|
| Unchanged | 732, 746, 766 | 779, 835, 815 |
| The application has grown its descriptor table | 610, 619, 589 | 642, 607, 742 |

The application used 1.1 to 1.4 s of processor time in each, or 300 µs for a connection. **No server can remove that.** A pool opens a connection for each payment that waits, so at 40,000/s each millisecond of a gap beyond
the longest so far costs the application 12 ms of processor time, which delays further payments. That is a limit of pools with one request on each connection, and [the manual](../docs/clients.md#longest-wait-of-an-application) states it.
The run with 618 ms had no trace, so that it was such a case remains an inference.
