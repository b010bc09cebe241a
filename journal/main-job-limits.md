# The main job's targets, and what limits them

One row for each target on late payments, failovers and cost. The figures are those at the time of writing; [performance.md](../docs/performance.md) has the current ones and their commands.
A limit is *measured* if a run or a control program showed it, and *computed* if it is a sum or a model. Where there is neither, the row says so.

## Late payments and gaps

| target | figure | limit | designs tried | untried |
|---|---|---|---|---|
| Production run: 0.05% late, or half of the echo's | **Missed.** [0.084 to 23%](where-the-time-goes.md#both-releases-on-the-same-machines), and once 71% on the worst hosts | Measured: a plain echo between the same machines was 0 to 7.8% late, and 19% there. With the echo on time, a gap of 40 ms at a failure still makes payments late. A payment crosses the network twice as often as an echo. Starved application machines [decide the total](where-the-time-goes.md#what-stands-in-the-way). | [Pacing and direct sends](production-run.md#steps), [moving primaries off starved hosts](stolen-time.md), [Reno](congestion-control.md), [fewer threads](where-the-time-goes.md#guesses-that-the-same-machines-refuted), [a catch-up that yields](where-the-time-goes.md#a-catch-up-that-yields), [a gateway with fewer wake-ups](gateway-ticks.md) | Nine voters, so that a lost zone leaves a spare one. Dedicated hosts. |
| Churn through a gateway: 0.002% late, and none at a single failure | **Missed** in three runs of six, with 0.040, 0.49 and 14%. On a quiet host only a zone's loss made payments late | Measured: the longest wait is 38 to 45 ms, so the margin is 5 ms. On a noisy host no limit is measured, since no echo ran there. | [Timeouts that follow the successors' health](failover-timeouts.md), [50 ms beside unhealthy voters](failover-timeouts.md#no-healthy-successor) | A shorter timeout for a primary that stalls often, or whose requests are late. It is still 300 ms. |
| Stall run: 0.02% late | **Missed.** 0.03 to 0.35% | Computed: [0.007 to 0.015%](stall-run.md#the-floor) for any majority, because three voters stall at once. Measured: 0.14% with the timeout held at 15 ms. | [Six changes of timeouts and health](stall-run.md#options), of which none gained over a quarter | Two primaries that both take each payment, which is another protocol |
| Gray run: 0.01%, or 2,400 late payments | **Missed**, except in one run of six. The last three had 7,251, 9,873 and 10,545, most of them at one fault each | Measured: where the election goes as designed, 400 to 1,500 at each capped link of the primary, and up to 650 at 10% loss. The frame waits 20 ms, a ping crosses the link in 10 to 20, and the election takes 15 to 20. A run has four such faults, so the limit is close to the target. | [Overdue frames, and a handover at one overdue commit](gray-failures.md), [overlapping reads](cold-reads.md#slow-reads-on-the-primary), [no split between two candidates](failover-timeouts.md#two-candidates-that-split-the-voters) | **Not [copying the old primary's log over its bad link](failover-timeouts.md#a-copy-over-the-bad-link)**, which is the largest cause now. Timestamps on heartbeats. A lower limit for reads: two of 10 ms leave the primary in place, which made 6,769 late once on a noisy host, and none in five faults on a quieter one. |
| Gap at a silent failure: 25 ms at the median, 40 at worst | **Median missed**: 28 to 31 ms in churn, and 26 at a pause. Worst missed: 60 at a zone's loss on a quiet host, and 151 on a noisy one | Measured: 22.7 to 25.1 ms [with the timeout held at 15 ms](failover-timeouts.md#what-the-wait-for-processors-costs). The election takes 3.2 ms of that, and the first commit 4.3. | [Adaptive detectors](failure-detection.md), [early pre-votes and resends](liveness-policy.md), [timeouts of 20, 15 and 12 ms](failover-timeouts.md), [huge pages, to close a killed node's sockets sooner](replication-io.md#hearing-of-a-kill) | A timeout that ignores moderate waits for processors, for about 3 ms. A promise that is saved in advance, for one fsync. |
| Gap at a switchover: 20 ms | **Met**: 9 to 18.5 ms | Computed: [7.7 ms](failover-gap.md#stages) with round trips of 2 ms | [Resending to the candidate](liveness-policy.md#options) | |
| Longest wait if the winner fails too: 70 ms | **Missed.** 93, 79 and 78 ms, in runs with eight such failures each | Measured: 66 ms with the timeout held at 15 ms. Two failovers give a gap of 49 to 57 ms, and the oldest payment and the backlog add about 10. A pool that must grow adds [0.3 ms of the application's processor time for each connection](stall-run.md#a-winner-that-fails-too), with any server. | [An inherited timeout, and two races](failover-timeouts.md#a-winner-that-stops-too), [a descriptor table that grows in advance](stall-run.md#a-winner-that-fails-too), [a candidate that resumes](failover-timeouts.md#a-candidate-that-resumes) | The same 3 ms for each failover. Moving clients from one candidate to the next before that has won. |

## Cost

| target | figure | limit | designs tried | untried |
|---|---|---|---|---|
| Median 3 ms and p99 5 ms at 40,000/s | **Missed.** 4.8 to 5.3 ms; 7.9 to 12.9 | Computed: 1.5 ms for a round trip and one fsync. Measured: 3.5 and 5.2 ms with `single_fsync` and frames of 1 ms. The second fsync [cannot go](single-fsync.md#no-commit-with-one-fsync-keeps-both-p1-and-p4) without weakening a promise. | [Intervals from 0.6 to 3 ms](frame-cost.md), [adaptive ones](batch-pacing.md), [one fsync](single-fsync.md), [syncing on the stream's goroutine](replication-io.md) | [Sealing a batch in the next one's fsync](frame-cost.md#not-built), for a computed 0.3 ms |
| Five voters on 1.7 cores | **Missed.** 2.0 to 2.4 | Computed: 1.1 cores, from a C loop's 101 µs for a frame and a saturated primary's cost for a payment. With that loop alone, [2.1 would remain](frame-cost.md#what-it-shows) of 2.2. No part of either profile exceeds 22%. | [Slower timers for Go's monitor thread](monitor-thread.md), which was kept; [an executor that sleeps, and no heartbeats](frame-cost.md); [fewer hand-offs](replication-io.md); [one thread](where-the-time-goes.md#guesses-that-the-same-machines-refuted) | [Linux AIO, and frames for only three voters](frame-cost.md#not-built) |
| The gateway: 18 µs for a payment | **Missed.** 25 to 31 µs | Measured: [10 to 11 µs](streaming-gateway.md#processor-time) for an echo in C. No function of the gateway has over 1.6% of the rest. | [An event loop, pacing, pooled calls, a Unix socket and one thread](streaming-gateway.md#processor-time); [ticks](gateway-ticks.md) | One system call for many sockets, with `io_uring` |
| An hour at 100,000/s on data ten times the memory: 0.05% late | **Missed, and not run for an hour on this release.** 0.69 and 1.03% in 260 and 540 s | **None is measured.** The same runs were 2.7 and 2.1% late while their data was still small, and 0 and 0.44% near the end, so [the hosts hid what cold data costs](cold-reads.md#release-050-at-100000s). | [Reading ahead, and balances in runs of their own](cold-reads.md), [time-ordered storage](time-ordered-storage.md), [growth without pauses](storage-stalls.md) | An hour on dedicated hosts. `io_uring`, which took 7 µs for a read in place of 33. |

## The runs after the last corrections

[Three corrections](failover-timeouts.md#no-healthy-successor) concern unhealthy successors, a candidate that resumes, and two candidates that split the voters. All checks of these runs passed, and no payment failed.

| on an idle machine, not in turn | before | after |
|---|---|---|
| Stall run of 20 s on 16 cores, seeds 7 to 12: late (%) | 0.36, 0.19, 0.09, 0.18, 0.13, 0.04 | 0.11, 0.04, 0.08, 0.03, 0.31, 0.35 |
| Longest wait (ms) with the winner stopped at its campaign; once established; after its first commit | 204; 78; 73, with the first correction only | 93; 79; 78 |

The stall run's mean is 0.15% against 0.16%, so they gain nothing there. The 93 ms was mostly spent between the gateway and the application.

| gray run of 265 s on eight cores of a busy machine, with 5 to 8% withheld | late | the largest part |
|---|---|---|
| Seed 1, without the third correction | 7,251 | 6,405 at a capped link: a split of the voters, and then a copy over that link |
| Seed 1 | 9,873 | 7,850 at 10% loss: a copy over that link |
| Seed 2 | 10,545 | 7,988 at a capped link, while a build of mine shared the cores |

Without its largest part, each would have had 846, 2,023 and 2,557.
