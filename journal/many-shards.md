# 64 shards that pay each other

## The questions for separate machines

One machine of 32 cores can run the traffic of about four shards at 40,000 payments/s. The cost of a payment between shards depends on the number of channels and on real packets,
and the elections depend on hosts that stall independently. These questions therefore need separate machines:

1. On 16 shards, as a rehearsal: do the scripts and the generators work, and what limits the build from before the speed work?
2. On 64 shards: where does a payment spend its time, does the fleet carry 40,000/s a shard beside release 0.5.0, and at which rate does it break?
3. On the same machines: what do re-parents, the loss of a zone, a stalled shard and twice the capacity do to it?
4. On 16 shards, which cost a quarter: how do the two releases compare in three alternating runs, and what does one channel carry?

[The manual](../docs/performance.md#many-shards) has the final figures and the command. The authors were models. In all, the machines cost about 690 core-hours.

**The collapse is gone, and the targets on rate and latency are missed.** 64 shards complete 31,000 to 34,000 payments/s each of 40,000. Release 0.5.0 completed 9,500 on the same machines.

## The path there

Each row is one run of 15 or 20 s on machines of its own, whose hosts differ, so the rows do not show a change's gain by itself. The linked files have those, from one machine.
The machines had four voters each, and from the fourth row two. Payees' shards were uniform.

| build | shards; offered to each | result | what it showed |
|---|---|---|---|
| 39077dc4, before the work | 16; 40,000 **within** shards | Median 1,065 ms | The executor was saturated even in the control. `ATOMIC`s took 35% of its time, and [scans of the deferred queue](accepted-work-first.md) 24%. |
| The same | 16; 20,000 | No report: it had not settled 60 s later | The executor spent 29% in Pebble's reads, and had 69,000 reads a second without a prefetch. There were only 6 changes of primary. |
| 2b277328: [cheaper groups](cost-of-groups.md), [duplex streams](many-channels.md), own calls first | 16; 20,000 | 81% delivered, median 336 ms | One expensive request held its connection to one group a millisecond. Three generators were starved. |
| 414bbdd3: that fixed | 64; 40,000 | 21,000/s complete | Whole machines were the limit. Afterwards the idle fleet had 13 failovers a second, [in a loop](replacement-cost.md). |
| b0fe8c6f: [no tombstones](short-lived-elements.md), replies off the executor | 16; 40,000 | 98% delivered, median 110 ms | **This row also has twice the machines,** as all later runs do. |
| 4b0561e7 | 64; 40,000 | 34,000/s complete | The tables below. |

Wrong guesses and failed runs:

- The earlier ranking put elections first, and the cost of a payment last. With fee legs the order is the reverse: the executor saturated with hardly any election. The earlier runs had no fee legs.
- I took a long phase "reply and link" for replies that waited in connection order. That build lacked a trace point, and the phase held the wait for the credit.
- Six runs were lost because generators missed their start, and three because a script restarted the controllers early. Copying a build to the machines takes up to a minute.
- Release 0.5.0 and the overloaded runs outlasted the time that I gave their checks, so **their balances are unchecked**. The manual says which runs were checked.

## Where the time goes

64 shards were offered 40,000 payments/s each for 20 s, with uniform payees' shards. That is beyond their capacity.

| | measured | limit | how the limit is counted |
|---|---|---|---|
| Completed a second, on each shard | 34,100 | 40,000 | The schedule is open, so the limit is the offered rate. Three generators were starved or late, which lowers the figure. |
| Median | 457 ms | | It is a queue. |
| Median of a plain payment between shards at 20,000/s | 66 ms | 17 ms | The control's 8.5 ms, two more of its commits of 3.4 ms, and the least round trip of 2 ms. |

The trace covers 5 s of that run, and omits payments that began or ended outside them, so it lacks the slowest.

| phase of a payment (ms) | median | 90% | 99% | slowest phase in % of the late |
|---|---|---|---|---|
| Generator: schedule to send | 0.5 | 1.1 | 130 | 1 |
| Link, and the wait until the primary reads | 40 | 417 | 1,077 | 36 |
| The executor's queue, and execution | 80 | 213 | 379 | 19 |
| Wait for the frame | 1.2 | 3.7 | 8.8 | 0 |
| Link to the voter | 6.0 | 32 | 143 | 0 |
| Two fsyncs | 1.1 | 2.4 | 6.4 | 0 |
| Acknowledgement, commit and release | 5.5 | 15 | 81 | 0 |
| Credit and settlement | 75 | 235 | 547 | 42 |
| Reply | 6.3 | 189 | 369 | 1 |
| **Total** | 319 | 988 | 1,814 | |

Where a row joins two phases, it adds their percentiles.

| phase of a channel's entry (ms) | median | 90% | 99% | median on 16 shards |
|---|---|---|---|---|
| Debit committed to delivery sent | 3.8 | 10 | 24 | 0.2 |
| Both links, with their queues | 13 | 25 | 47 | 6.1 |
| Credit: queue and execution | 2.7 | 19 | 90 | 1.2 |
| Credit: commit | 21 | 55 | 219 | 11 |
| Settlement: queue and execution | 3.2 | 25 | 98 | 1.4 |
| Settlement: commit | 21 | 52 | 217 | 11 |

| a machine's 8 cores (%, medians) | user | kernel and interrupts | idle | withheld | disk busy |
|---|---|---|---|---|---|
| With a primary and a follower | 37 | 32 | 26 | 2 | |
| All voters' machines | 16 | 20 | 54 | 3, and up to 70 | 30 |

A primary took 3.0 cores, a follower 0.75, and the network's tunnel up to 0.8. In the control they took 1.6 and 0.53. Four primaries had this profile:

| | share |
|---|---|
| The executor | 24% |
| Streams between shards, and their batches | 17% |
| Clients' connections | 16% |
| Applying frames, flushes and compactions | 13% |
| Garbage collection; allocation, which is part of the other rows | 7%; 7% |
| Syncing and shipping the log | 7% |

**Why the last were last.** 28 of the 45 primaries that led throughout had queues of over 50 ms, so it is more work and not one slow machine. Three primaries sent or received nearly all of the slowest 1% of the entries.
The very slowest payments were those of two generators whose hosts withheld over 60%.

## What stands in the way

1. **A commit slows down as its primary's machine fills.** It takes 3.6 ms in the control, 10 ms at 20,000/s between shards, and 20 ms at capacity. The fsyncs stay at 1 ms; the growth is in the links and in the waits for a thread.
   A primary sends 128 MB/s instead of 52, and its machine up to 200,000 packets a second through a tunnel in user space. How much of that a real network would remove is not measured.
2. **A payment takes [three commits](third-commit.md), and one with a fee [five](cost-of-groups.md).** At 10 ms each, nearly all are late, and the ratio to the control cannot reach 2.2.
3. **One executor serves a shard.** It queued for 112 ms while it ran 0.67 core, or 20 µs a payment. I did not trace the other third of its time. Its profile is flat: no function has 10%.
4. **63 channels have a fixed cost.** A primary took 2.3 cores at 20,000/s and 3.0 at 34,000/s. On the same kind of machines, 16 shards complete 39,000/s each of 40,000, and 54,000 of 80,000.
5. **The most popular payee.** With Zipf 0.99 over a million customers, its shard is party to 224,000 payments/s at the peak. Their median was 2.7 s, against 0.6 for all. The sources [keep debiting](accepted-work-first.md#4-a-saturated-payees-shard) for it.
6. **The log has about 900 bytes for a payment,** against 320 within a shard. Fewer would help 1, 3 and every follower. That needs another encoding of entries, records and groups.

Not tried: profile-guided optimization, which would build every dependency twice; a larger heap; several executors for a shard.

## Elections

| 64 shards | unplanned changes of primary in 20 s |
|---|---|
| Within shards, at 25,000 and 40,000/s | 89, 75 |
| Between shards, at 20,000 to 40,000/s, scaled from runs of 15 to 60 s | 11, 14, 22, 12 |
| 0.5.0 between shards, at 20,000/s, scaled from 15 s | 85 |

Between shards, most are handovers and rebalancing. The control has the short timeout, which the hosts' stalls exceed. The price of the longer one showed at the loss of a zone: the median shard's longest write gap was 139 ms.
The earlier fleet run, with payments within shards, had 82 ms. The two timeouts were not compared on the same machines with failures.

In the run in which one shard stopped for 5 s, the median of the other payments stayed at 58 to 67 ms. That run had 24 changes of primary, against 8 in the one before it. Two thirds came after the load had ended, and I did not trace them.
Its generator for the stopped shard was starved from the start, so it says nothing about the tail.

## Channels of release 0.5.0

[The runs of that release](channels.md#the-cost-grows-with-the-number-of-destinations), in pairs of shards and to all shards, used these commands:

```sh
bench/growth.sh --hosts LIST --dir D --shards 16 --groups 4 -- log_retention=512MiB
cascade bench --dir D --cross-shard-percent 100 --rate 10000 --accounts 20000 --connections 2 --token-reads 0 [--shards 0,1]    # once for each pair
```
