# Forced failovers from two stores left two primaries

**Found** by a reviewer, which is a model, by reading, and then shown on real processes. Two survivors were promoted and cut off, the store was lost, and
`recover-store --accept-data-loss` promoted two others. After the partition healed, both primaries went on until an operator stopped one.

**Cause.** Each recovery takes the generation after the last that it can see, so both took the same. Voters fenced themselves only for a later generation.

**Fix.** A route names the node's origin. Origins of one generation are ordered by the start time in their store identities, and the voters of the earlier one
fence themselves. The later recovery was told that they are lost, just as if it had known their generation. They keep their data and their origin, no controller
adopts them, and a recovery still refuses to choose between the histories. A wrong clock can therefore change which side stops, but discards nothing.

**Rejected.**

- Ordering by epoch. Epochs are drawn at random, so a region that returns after a month would depose the live shard in half of the cases.
- Fencing both sides. The same return would stop the shard in all cases.
- Requiring a majority of the shard's nodes for a forced failover. That prevents the second one, but also a recovery from the last surviving region, which is the command's purpose.

The second recovery is also refused if any of its survivors [reaches a node](snapshot-hides-working-primary.md) that is current with the first one's primary.

**Test.** `TestForcedFailoversFromTwoStoresLeaveOnePrimary` fails without the fix, and continues once from each history. `TestChooseFencedStoreID` covers the witnesses.

**Cost.** Two more fields in a route. A gateway or Go client that has seen the higher of the two epochs may need a restart. While the two sides cannot reach each
other, both acknowledge writes, for the reason given for [isolated voters](isolated-old-voters.md).

**Ending.** The second recovery is now refused until the operator confirms that every unreachable node is stopped. See [revocation before recovery](../revocation-before-recovery.md).
