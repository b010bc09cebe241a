# Splitting a shard by forking its log

**Problem.** A shard held its slots for ever, and the first ones hold 2 TB each. A split must run under load, pause only the moved slots, for at most 50 ms, and never give a slot two owners, whatever fails.
Collection ids, sessions and expiry horizons all derive from a log's sequences, so the new shard continues the source's log from one frame. The rules are [H1 to H8](../docs/protocol.md#splits).

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

## Decisions

| question | options | choice |
|---|---|---|
| Ordering slot maps | A version for the fleet; a version for each shard's claim; none. | None. A child's number exceeds its source's, so a slot's owner is the highest shard that has claimed it, and maps merge in any order. Concurrent splits share no counter. |
| The child's origin | In the fork's frame, adopted at the cutover; fixed in the store when the copy starts. | At the start. The child is then an ordinary shard that cannot elect yet, and restarts, inheritance and rolled-back disks need no new rule. The cutover changes no durable state but the log. The price: a voter that loses its disk during the copy does not count until the first primary adds it, and if most do, the split must be repeated. |
| An abort against a fork in flight | A `begin` frame that an abort removes; a list of aborted ids; a revision. | A revision, which both a fork and an abort raise. A delayed `begin` would have needed one anyway, and a list has no safe bound. The source's log does not change until the cutover. |
| Who admits the child's nodes | A list in the source's layout; one field in the child's, which the routes carry. | The field. One write starts a split, and one ends it. |
| A fork that is no loss | A list of forks for `HasRecoveryAfter`; a range of epochs. | A reserved range of a generation's epochs, so a GTID set alone tells a fork from a forced failover. |
| A forced failover during the call to fork | Fence the child's voters first; treat the split as forked. | As forked. The source gives the slots up in any case, which needs no reachable child. |
| Voters that lack the fork | They do not vote; they vote, but no such log is chosen. | They vote. Otherwise a restarted voter with the fork, which may feed nobody before a primary has verified it, could wait for ever for one without. They pre-vote only while they have no working parent, since each voter would otherwise run as soon as the frame reached it. |
| The child's parent | A voter in its zone; the source's primary. | The primary, which knows of the commit first. |

## The pause

The fork commits, travels one hop, and the child's voters pre-vote, vote and commit their first frame. The first election of a new shard waits 250 ms for each better voter, and a fork's waits 6 ms.
In three runs of `bench/split.sh` at 40,000 payments/s, on an idle 32-core machine, the longest time without an acknowledgement was 14 to 23 ms for the moved hash tag and 6 to 10 ms for the other.
The new nodes copied from the log in those runs. [Performance](../docs/performance.md) has the current figures.

Single runs at 2,000 payments/s on a busy shared machine gave 29 ms with `failure_timeout` at 5 s, 67 ms under `region_majority`, whose election crosses regions,
and 105 ms with `max_region_lag`, where a new primary first waits for another region (R2). The other hash tag paused for 10 to 19 ms.

## What was wrong

| found by | fault | fix |
|---|---|---|
| reading | A child's node that receives the fork late would take "the source's history ends here, as of now" for its own freshness, although the child had written for hours. | The message with the fork carries no time, and pending times are dropped. |
| simulator | The source purged its log while the whole child was down. Every snapshot of the source was then past the fork, so the moved slots stayed without a primary although no data was lost. | The source purges nothing from the fork until the split is done. |
| the design of payments across a split, and a tester | The first design let a forced failover impose the fork wherever its log ended. A local payment between a moved and a kept slot, in the frames that only one side kept, was then a half that no channel knew. With real processes the total of all balances was off by 509,122, and 4,075 half payments could not be repaired. | H8. The same run then repairs all, and the fetch takes 0.3 s over a 40 ms link. |
| a tester | H8 did nothing while the child's nodes were merely down. | The recovery is refused until they run, or are confirmed as lost. |
| simulator | A node that a recovery had fenced had no origin, and reported no forks. A recovery that was planned then lost the fork. | Its status has the forks of its log. |
| simulator, with payments | A child could be recovered by a fork that was uncommitted on a voter of the source, which could still discard it. | Only the source's own recovery counts such a fork. |
| simulator | A child that still followed its source looked like one with a hidden primary, so its forced failover was refused. | The check skips such nodes. |
| a test with `failure_timeout` at 5 s | The child's voters gave a primary that had never existed its full timeout, so a fork soon after their start paused the slots for 4 s. | The fork ends that wait. |
| simulator | In 4 of 1,500 seeds the pause exceeded its bound without a fault, once by 400 ms. An idle voter ticks every 10 ms, took a late tick for its own stall, and let worse voters race. | A child's voters tick every 3 ms until they have a primary. |
| a tester | Holds expired 20 s late on the child, whose steady clock had started at the time of the last record. | Until the fork, the child's voters take their clocks from the source's. |
| a tester | A split never forked while commits took over 150 ms, because readiness had an absolute limit on a lag that includes them. | The limit grows with the lag of the source's own voters. |
| simulator | A child's recovery waited for frames that only replaced voters of its source had. | Logs from before the other side's own forced failover do not count. |
| a tester | A retry on the child named the child in its token. | A token names the shard that wrote the transaction. |

Testers are models. After these fixes 1,200 seeds of `TestSplitSeeds`, with 2,148 forks, and 1,500 of `TestForkLossSeeds` passed.

## What no design removes

This section was wrong about returning voters: [a later design](failovers-around-forks.md) replaces the voters of both sides at once. The detection below remains for `--allow-unshared`.

If the only copies of frames from before the fork are on voters that an operator has confirmed as lost, the surviving side cannot know those frames. If those voters then start and continue the other side,
the two sides disagree on the shared history. Waiting for them would make one shard's recovery depend on machines that may be gone, so the command warns, and asks for a forced failover of that side too.

That state is detected afterwards, but not repaired. Each side's primary records where the shared history ends, and `cascade reconcile` and `cascade status` compare the two. A side that lacks only the fork's own frame is not reported.

| option | verdict |
|---|---|
| Refuse the returning voters | Not built. It discards all that their shard has acknowledged since the fork, and they can elect before they hear of the other side. |
| Apply the missing halves from the other side's log | Not built. The side that lost them has served retries and other payments since, and the log may be purged. |
| **Fail until the operator accepts the difference** | The acceptance is in the child's layout and names both ends, so it covers no later loss. A recovery of the child drops it, which only repeats the report. |

`TestReconcileFailsUntilUnsharedHistoryIsAccepted` halves a payment with real processes, and finds it in the reported range. The report cannot tell whether the range holds a payment.
