# Timeouts that follow the cost of a change of primary

## Problem

64 shards that pay each other changed primaries 240 times in 20 s without a fault, and their control 48 times. 24 shards of three voters on four cores do the same at 100 payments/s each:

```sh
cascade dev --dir D --shards 24 --topology bench/topologies/three-voters.yaml # then confine every process to four cores
cascade bench --dir D --cross-shard-percent 80 --rate 100 --accounts 200 --connections 1 --token-reads 0 --duration 15s
```

In one such run, with the 5 s after it, 148 of 161 `primary_lost` events named the timeout of 50 ms, and 80 primaries handed over as slow. A change took 550 ms at the median.
The slow primaries had 28 to 210 ms, and their targets had reported 8 to 41 ms, on the same four cores. With `failure_timeout: 300ms` there was no election.

## Design

Waiting as long as the remedy takes never more than doubles a delay. So a primary estimates how long its replacement would take, states that as its timeout, and hands over only after that much slowness.
This also ends the loop, because whatever slows elections now makes them rarer. [The manual](../docs/protocol-policy.md#the-cost-of-a-change-of-primary) has the three estimates. Only the first is fitted to more than one run.

## Measurements

The machine had 32 cores and was shared with other builds and tests. The runs alternated, on one commit with the estimates switched off and on, and 2 ms for each channel. All balances were right.

| 24 shards on four cores | off | on |
|---|---|---|
| Changes of primary in 17 s | 120, 124, 99 | 3, 1, 1 |
| Median; p99 (ms) | 504; 2,408, 602; 3,031, 541; 3,113 | 214; 1,073, 259; 926, 155; 537 |
| Within shards, one run: changes; late (%) | 106; 61 | 0; 35 |

Only the cost of channels, then 46 ms and so below the 50, left 106 changes. The worst run with the estimates had 12, while compilers shared its cores and stalls exceeded 300 ms.
The cores are saturated either way, so 87 to 98% of the payments between shards are late in both.

With all of the rules below, two more runs had no change of primary. When the voters of one of the 24 shards were stopped for 5 s, on five cores, the other shards established 149 epochs without the estimates, and one with them.

One shard of five voters on five cores and tmpfs, without TLS, took 10,000 payments/s. The runs are short, and the differences are within the noise of the shared machine:

| | off | on |
|---|---|---|
| Three power losses: median gap; worst (ms) | 33; 38 | 30; 30 |
| Two capped links and a lossy one, late (%) | 0.068 | 0.036 |
| Stall run of 15 s with three seeds, late (%) | 0.67, 1.26, 1.21 | **1.93**, 0.83, 0.27 |

To see what a longer timeout costs where stalls are real, six shards paid each other at 300/s each, while one host at a time stopped for 10 to 100 ms. The cost was fixed, and each column is one run of 15 s:

| cost (ms) | 15 | 50 | 100 |
|---|---|---|---|
| Changes of primary | 91 | 38 | 0 |
| Late (%); longest wait (ms) | 3.2; 207 | 2.4; 146 | 3.3; 126 |

So with channels the short timeout hid no more stalls than waiting did. That supports a longer one, but does not locate its best value. **A real silent failure among 20 or more channels costs 85 ms more, and no run has weighed that.**

## Wrong guesses

- **I first continued the old slope,** 25 ms for each unit of wait over running time, up to 300 ms. That ended the elections, but the ratio is no delay: threads that run for 30 µs reach a high one on a machine that works well.
  A fault test on two cores then had gaps of 135 and 140 ms. The cost now rises only from a ratio of 8.

  | | ratio: 5%; median; 95% | wait for each time slice, median (µs) | late (%) |
  |---|---|---|---|
  | One shard of the fault tests on two cores | 3.1; 4.1; 6.0 | 124 | |
  | 4 shards at 5,000/s each on five cores | 2.8; 3.6; 5.6 | 149 | 0 |
  | 24 shards on four cores | 10.7; 16.1; 22.8 | 804 | 84 |

- **2 ms for a channel was too little.** On 16 shards of five voters on separate machines, whose hosts withheld 15%, that build changed primaries 19 times in 15 s at 20,000 payments/s each. Handovers took 36 to 144 ms from the decision to the first commit,
  where the estimate was 30. Three began after a latency of 36 to 38 ms, and two on hosts with a stolen time of only 32 and 47 points, which [makes no payment late](stolen-time.md). Hence 5 ms, and the two rules for overdue commits and starved hosts.
  That slows the failover of 5 to 8 shards, which 2 ms had left alone: eight now have a timeout of 35 ms. `TestFewChannelsDelayNoFailover` had 7 channels and a limit of 35 ms, and has 3 since then.
  `TestSevenChannelsDelayFailoverOnlyByTheirCost` bounds the slower case at 65 ms.
- **I left the channels' bookkeeping counted as load,** because on saturated cores the control elected as often. On separate machines it was [a loop of its own](bugs/bookkeeping-kept-an-idle-fleet-electing.md).
- **The controller undid handovers.** In another such run one shard went to a starved host and back twice within 6 s. The moves there had no `primary_slow` event, so I infer the rebalancer. It now reads each voter's stolen time.
- **Overload in the first 10 s of a process** counted at first. A fault test then had a gap of 250 ms at the start of its cluster. The shared disk was slow at that time, so the cause is not established, but a start is a burst that says little, and it no longer counts.
- **A follower that had not reported counted as merely contended,** so a new primary on saturated cores began with 50 ms, and was deposed again. It now counts like the primary.
- **Stolen time of the second best follower** gave 50 ms where one voter had a good host. The voters' timers then differed by more than the 6 ms between ranks, and a starved voter won. The best follower counts.

## Not built

| design | why not |
|---|---|
| Lengthen the timeout after each needless election | It learns only after one election on every shard, and the stall run needs its elections. |
| Take the cost from the primary's own commit latency | A slow link would raise its own limit, and keep its primary. |
