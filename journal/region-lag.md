# Bounding the loss at local latency

## Problem

Relays never held back a commit. A home region that was cut off for 10 s and then died lost all 10 s, which is 400,000 payments a shard at peak. `region_majority` prevents that, but at 70 ms each commit is late.

## What to hold back

| option | result |
|---|---|
| Commits | The obvious choice, and wrong for a new primary. It must treat inherited frames as old, but relays receive only committed frames, so it would wait for itself. If it commits them first, a retry's `duplicate` and the deposed primary acknowledge them. |
| Ship uncommitted frames to relays | Gives up C4, on which every reader relies. |
| **Replies** | Commits go on, so the other region always gets what is awaited. The executor takes one flag, and stops executing while it is set, so only the requests in flight become uncertain. |

Reads on the primary wait too, because a `duplicate` is a reply that wrote nothing. A deposed primary used to answer from the committed history, and now answers `UNCERTAIN`.

## How the primary learns

Passing acknowledgements up the tree would touch every stream. Relays that report by themselves would cost something with the setting off, or depend on every node having it.
So the primary asks: each relay, the most advanced node, and one more in turn. The question also makes a relay sync at once, where it would otherwise wait 100 ms. With the setting off, a step costs two comparisons.

## When the other region is reachable, and replies still wait

Times are from the fault to the next reply, over 40 simulated timings with a bound of 200 ms.

**Only the primary is cut off.** Frames still pass through another voter, but no report arrives, so replies stopped for good. The voters already probe the relays, and now forward the reports.
Counting those would need no election, but four a second cannot meet a bound of 250 ms, and one could overtake the report of an emptied disk. So they only name a successor.
It must have heard for 500 ms what the primary waits for, or the end of each outage could start an election. Replies resume after 0.70 to 0.98 s.

**All relays fall silent.** A reader asked one parent at a time for a second each, and its planned one again in between.

| change, each with those above | replies resume after |
|---|---|
| none | 5.5 to 6.5 s |
| Ask one more parent after 100 ms without an answer from the reader's own region | 1.6 to 2.1 s |
| After 50 ms, and a waiting primary has every reader sync at once | the same: a wrong guess, and the second part was removed |
| A node ticks every 50 ms, since a trace showed each step waiting for an idle reader's next tick | **1.1 to 1.3 s** |

One second of that is the silence after which a child leaves its parent. Without the setting nothing waits for a reader, and the search is unchanged.

## Why it is off by default

Replies depend on another region, and each change of primary waits a round trip for it. [Performance](../docs/performance.md#regions) has the figures.

## What went wrong

- **One of 2,500 seeds exceeded the bound by 1.5 µs,** because the primary's clock ran 0.04% slow. A write now counts as old 1% early.
- **One of 5,000 further seeds failed the check of R1, which asked too much.** A replaced primary that had heard nothing for a second got a delayed report, and acknowledged an old write while its successor's writes were too old.
  That adds nothing to a loss: the successor had replied, so another region held the old write (R2). A reply that is delayed in the network looks the same. For such a reply the check now demands that another region holds the write itself, however young.
- **A failover took 394 to 402 ms in place of 35,** at 70 ms, where one round trip was expected. The new primary had no connection to a relay, nor the relay to it. Every voter now asks the relays four times a second, which gave 94 to 119 ms on a busier machine.
- **The simulator's relays ignored the request to sync at once,** so a new shard's first writes waited there, and not in the product.
- **The first version had only the setting.** With two regions, `failover-region` leaves one, so no write would have been acknowledged until every voter had restarted with another file. `set-region-lag` changes the bound in the store.
