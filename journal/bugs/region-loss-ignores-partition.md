# "Region loss: survived" while the other regions were partitioned

**Found by** a tester, which is a model. With east cut off from west, the shard was healthy, and the loss of home stopped writes.

**Cause.** Status took every voter that streams from the primary for one that can reach all others. Nothing uses the links between followers while a primary works.

**Fix.** Each voter polls those of other regions every second. A failover counts only the voters that its candidate reaches. A link is down if both ends say so, since one end's report may precede the other's start.

**Tests.** `TestFailoverNeedsLinksBetweenSurvivors`, and `TestRegionLossIsNotSurvivedWithoutALinkBetweenTheOthers` in a browser.

**Cost.** 16 status requests a second for a shard with 2+2+1 voters in three regions, and none in one region. A partition between followers of one region, or of only the peer port, still goes unseen.
