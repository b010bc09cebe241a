# Hosts that withhold processors

## Problem

In the [traced production run](where-the-time-goes.md), primaries stayed on virtual machines whose hosts withheld half of their time, and 77 handed over as slow, often from the best machine to a starved one.
No measure saw the cause. A host withholds single processors, and a tick runs on any of eight. A voter's reported latency came from its last ping, which may have been lucky.

The kernel counts that time. Its ratio to the time that the processors ran, in each second, predicts how long a voter takes to acknowledge a frame. These are two runs of 48 s, with CUBIC and with BBR:

| stolen time, in % of the running time | median (ms) | 90% | 99% |
|---|---|---|---|
| below 10 | 2.8, 3.9 | 4.6, 6.7 | 12, 13 |
| 10 to 25 | 3.5, 3.9 | 6.5, 6.7 | 17, 14 |
| 25 to 50 | 5.6, 5.9 | 14, 12 | 29, 36 |
| 50 to 100 | 8.7, 9.8 | 20, 23 | 37, 63 |
| 100 to 150 | 18, 18 | 51, 50 | 107, 170 |

The ratio mostly stays in one of these ranges for 5 to 30 s, so acting on the last second can pay.

## Design

Voters report the ratio with each acknowledgement. [Four decisions use it](../docs/protocol-policy.md#a-starved-host): the ranking of successors, a handover before any payment is late,
the latency that a slow primary expects of its successor, and the parent of a returning voter. All compare machines, so equally starved voters and the nodes of one machine keep their primary.

| rejected without a run | why |
|---|---|
| Add the ratio to the wait that lengthens the timeout | That helps no payment on a starved primary. |
| A penalty above a fixed ratio | With all voters above it there would be no healthy successor, and the timeout would be 300 ms. |
| Pings all the time, ranked by their tail | They cost every healthy shard packets, and a tail needs many seconds of samples. |

## Measurements

Hosts change by the minute, so runs in turn cannot be compared. Instead two of four shards ran with the design and two without, at the same time on the same five machines, and the pairs changed in each run.
Each run had 40 s at 40,000 payments/s a shard from one generator, with re-parents and the loss of a zone. The worst voter's host withheld 21 to 53%. Each pair also had one shard with each setting of two other switches.

| run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Late without (%) | 0.14 | 15.9 | 15.4 | 2.7 | 12.6 | 3.0 | 0.20 | 0.00 | 1.08 | 1.66 | 0.05 |
| Late with | 0.05 | **31.9** | 13.9 | **2.8** | 11.7 | 2.1 | **0.53** | **0.10** | 0.15 | 1.38 | **0.24** |
| 90th percentile without (ms) | 15.9 | 71 | 69 | 28 | 53 | 26 | 17.0 | 14.0 | 23.4 | 24.3 | 17.1 |
| With | 14.4 | **117** | **73** | 22 | 46 | 20 | 14.3 | 14.0 | 18.5 | 22.4 | 14.0 |

The percentiles are means over each shard's primaries, weighted by their payments.

**It lowers the usual latency by a tenth to a fifth, and has no proven effect on late payments:** six runs were better and five worse. Nearly all late payments came while the zone was down or catching up,
when every commit needs both starved voters wherever the primary is. In four production runs on quiet hosts, with the same pairing, it made no visible difference.
Of six such handovers under load, four made no payment late. The other two coincided with 3,400 and 6,000 late payments.

The choice of a returning voter's parent was not measured by itself.

## Tried beside it, and dropped

| design | result |
|---|---|
| A voter syncs on its stream's goroutine only if the read really had to wait. On a starved machine any read passes the 50 µs that stand for an idle stream. | More late payments in four of six runs. Reverted. |
| Space frames by a third of the oldest commit's wait, up to 10 ms, so that starved voters get fewer | No effect on the percentiles in five runs, and more late payments in two. |

## A wrong guess

A starved voter first compared itself only with the voters whose pre-votes had arrived, and so ran at once if the good one's was still on its way. A silent voter now counts as unstarved, which delays a starved one by 3 ms.
