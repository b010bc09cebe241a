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

The price is that a partition between the primary alone and all other regions stops replies, although frames still pass through another voter.

## Why it is off by default

Replies depend on another region, and each change of primary waits a round trip for it. [Performance](../docs/performance.md#regions) has the figures.

## What went wrong

- **One of 2,500 seeds exceeded the bound by 1.5 µs,** because the primary's clock ran 0.04% slow. A write now counts as old 1% early.
- **A failover took 394 to 402 ms in place of 35,** at 70 ms, where one round trip was expected. The new primary had no connection to a relay, nor the relay to it. Every voter now asks the relays four times a second, which gave 94 to 119 ms on a busier machine.
- **The simulator's relays ignored the request to sync at once,** so a new shard's first writes waited there, and not in the product.
- **The first version had only the setting.** With two regions, `failover-region` leaves one, so no write would have been acknowledged until every voter had restarted with another file. `set-region-lag` changes the bound in the store.
- **Readers whose relays are all silent** took over 5 s to find another parent in the simulator, and replies waited for that. The search tries one parent at a time, and was left as it is.
