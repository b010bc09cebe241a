# Overload among shards that pay each other

## Problem

Release 0.5.0 collapsed on 64 shards without any fault. Four shards of three voters on two cores show the same: offered 160,000 payments/s for 10 s, with 80%
between shards, they completed 12,000 to 21,000/s, although they could do about 60,000. They were still slow 10 s later.

All local runs below had their data on tmpfs and no TLS, on a machine that other work kept at a load of 30 to 250. The capacity of those two cores therefore
varied from 35,000 to 90,000/s between runs, so the overload was 2 to 4 times. The load was an open loop of `TransferBatch` calls of 16 payments from eight Go clients. It checked no balance.

## The loops, and what each change gains

| Build | Completed per second during the overload, in three alternating runs | Slowest second's p99 (s) | Seconds afterwards with a failure or a p99 above 300 ms |
|---|---|---|---|
| 0.5.0 with the fixes of bugs | 12,400; 18,000; 21,200 | 35; 40; 37 | all 10 that were measured |
| Deliveries first, and fewer retries (1 and 2) | 57,600; 62,000; 52,300 | 20; 15; 19 | all 10 |
| With a bound on the client's backlog (3) | 69,400; 58,700; 47,300 | 4.5; 8.1; 13 | 8; 2; 7 |

Changes 1 and 2 were not measured apart on real processes. The 8 s are a single second with a p99 of 525 ms, long after the backlog had gone at 2 s. The 7 s were real: see 3.
With that corrected, one run at about four times the capacity completed 42,000/s, and was normal after 2 s. So was one with 100 clients, at 34,000/s.
In a ramp just before them, the shards had fallen behind at 40,000/s, and then completed 38,000 to 70,000/s.

With all changes, `cascade bench many-shards --rate 2000 --overload-rate 14000 --overload-duration 12s --total-accounts 40000 --connections 1` ran on new clusters of that shape. It includes
fees and refusals, and found every balance correct. The capacity is what a run of 4 s at 32,000/s completed just before, which is a lower bound.

| Capacity (1/s) | Useful at 56,000/s | Share | Latency normal again after | Changes of primary |
|---|---|---|---|---|
| 28,100 | 25,300 | 90% | not within 5 s: the median was 177 ms after 1 s, and 80 ms after 4 s | 7 |
| 19,600 | 20,400 | 104% | 1 s | 9 |
| 15,400 | 16,500 | 107% | 1 s | 6 |

The backlog grows for 3 to 4 s before the first refusals take effect, so the payments of an overload's first seconds can still take 13 s. Twelve nodes on two cores also still change their primaries.

### 1. Deliveries waited behind new requests

A payment passed the executor's one queue three times, and a delivery was refused after 1 s there, while its source kept debiting. The calls of channels now have a queue
that runs first, and that no overload sheds. Their senders' windows bound it.

Strict priority was rejected without a run: after a long outage 63 sources hold up to 19 million entries, and the shard would refuse its own clients until it had credited them all.
A step takes 512 credits and then 128 requests. A request causes about one credit, so a saturated shard still finishes faster than it accepts.

### 2. Pending payments polled

A node answers `pending` at once for a stalled channel. With intervals of half its age, each payment still came back 8 times during a stall of 5 s.

| Option | Repetitions for 1,000 payments during that stall |
|---|---|
| Intervals of half the age | 8,328 |
| Intervals of at least 1 s | about 3,000 by arithmetic, and a payment that a split leaves pending would wait that second too |
| The node holds the Go client's repetitions for 1 s | about 2,000 by arithmetic. It needs a new capability, since the same wait would block an application's pool behind a gateway. |
| One probe for each channel | no gain at the design's scale, where a host sends each channel half a payment a second |
| **One probe in 100 ms for each payee's shard, while probes stay pending** | **50**, or 91 with batches of 50 |

Any result ends the throttling, and no payment is skipped once its last attempt is 5 s old. The gateway repeats no pending payment. A repetition still makes two
reads of elements on the executor that are not prefetched. With so few of them, that was left.

### 3. The backlog hid in the client

The first guess was that the node's [shedding](fair-shares.md) would end the overload's backlog, once deliveries ran first. It did not. A log of each stream's attempts showed why.
A write's lease expires in the node's queue, or the executor gives up on it after 1 s. Both are `TRYAGAIN`, after which the client sends its whole backlog again, up to 11,000 requests on one stream.
One primary refused 48% of all that it read, two thirds of that only for the order. A stream that waits for those refusals sends nothing, so the node took it for a client that waits for its replies, and spared it.

Only the sender knows the age and the size of its backlog. `fairshare.BacklogLimiter` applies the node's rule there: replies 1 s late, for 2 s. It also requires that the number of waiting *calls* has grown by half,
which exempts closed loops, bulk loads and the backlog of an outage. From then on a stream keeps what its primary answers in 500 ms, and refuses further calls without sending them.

- Refusing while the oldest request is late was rejected: at twice the capacity that alternates between 2 s of refusals and 2 s of none.
- A limit of 250 ms would never end on a shard whose commits take longer than that.
- The first version took 1 s without a reply for an outage. At four times the capacity a stream has such gaps, so some never found the overload. It is now 3 s.
- Growth alone [took slow commits for an overload](bugs/slow-commits-taken-for-overload.md). The tables above precede that correction. After it, one run with 8 clients at 120,000/s and one with 100 at 80,000/s
  completed 67,000 and 44,000/s, and were normal 2 s after the overload.

### 4. A saturated payee's shard

If only the destination is saturated, its sources answer on time, and build up to 32 MiB of entries each. A node cannot delay one destination's payments, because a connection is ordered. Its refusal
with `cause=channel` makes a stream number all its writes for 10 s. So the Go client got a second `BacklogLimiter` for each payee's shard (b89c5590). Against a modeled channel at twice its capacity for 30 s, the last
payment ended 0.5 s after the load instead of 34 s, and the channel stayed busy. **It was removed again.** It has the fault that 3 describes last, and the retries of pending
payments hide the bursts by which that is corrected. A source still admits payments for a saturated destination until the channel is full.

### 5. One expensive request trapped its connection

The later requests of a connection follow an expensive one into the executor's second queue. That ran one group in each millisecond, so a busy shared connection never left it, and scanned
all its groups for each. On separate machines the scans took 24% of the executor's time. Each connection now has its own list, only expensive groups are paced, and the overlay keeps what their prefetches need.
A test shows the pacing; the gain was not measured by itself.

## One stalled shard

Eight shards on four cores; the three voters of one were stopped for 5 s. The figures are those of the payments that do not involve it, as the range over the seconds, in ms.

| Client | Before the stall: p50; p99 | During it: p50; p99 |
|---|---|---|
| The earlier Go client, 4,000/s | 14-17; 46-67 | 12-21; 43-142, and 168 just after |
| Go client, 4,000/s | 17-21; 55-65 | 14-19; 40-58 |
| Gateway, go-redis with a pool of 2,000, at 2,000/s | 11-14; 36-88 | 8-12; 43-84 |
| Gateway, go-redis with a pool of 80, at 320/s | 3-4; 11-12 | 3-815; 10-1,111 |
| The same with a limit on waiting clients, two runs | 3-7; 15-42 | 4-126; 9-262 |
| At 640/s, without that limit and with it | 4-7; 13-27 | 9-2,462; 891-2,696, and 14-430; 350-839 |

The suspects were the order of replies, the windows and the reply budgets. None holds anything for a waiting payment, thanks to [deferred replies](deferred-replies.md). What blocks is the application's pool:
each payment *from* the stalled shard keeps a connection for 1.75 s, and 320/s over eight shards is the 40/s for each shard that a host of the design sends.

Once a shard has been silent for the timeout, the gateway now lets eight clients at a time wait that long, and fails the others after 250 ms. Failing them at once would let the rest of a pipeline overtake
its retry. Failing all would fail the first requests after a recovery over a slow link. **The first 1.75 s still fill a small pool**, because no error is allowed in them.
The cost: more of the requests from the last 1.5 s of a long outage fail, where they would have succeeded late.

## The capacity of one shard

Pipelined payments within a slot, on three voters with four cores. The executor's time for a payment, in µs, in two series of three alternating runs:

| 0.4.0 | 0.5.0 | This release |
|---|---|---|
| 2.06, 1.79, 1.81 | 1.80, 1.98, 2.03 | 2.50, 2.68, 2.28 |
| 2.15, 2.63, 2.00 | 2.81, 2.51, 2.74 | 2.75, 2.76, 3.08 |

The machine's load moves these more than the builds do, but **this release was slower than 0.5.0 in five pairs of six**, by 15% in the mean. `BenchmarkExecuteTransfer`, which has no cache misses, does not show that:
the best of 15 runs took 347, 384 and 386 ns. In the profiles no function explains either step. About 40% of the executor's time is cache misses on what another core has parsed.
`TouchMemory` skips some cache lines of the larger `Call`. Loading them all moved about 200 ns from the command into that function, and gained nothing measurable, so it was not kept. **The cause is still not established.**

The Go client takes 14 µs for a payment in batches of 16, and 50 µs for one in a call of its own on 16 shards. There a quarter is system calls and a fifth allocation, of 2 KB a call. Neither was changed.
