# Answers to a clone kept a blocked primary in office

In seed 3400000235 of `TestAccountSeeds`, at c1fce32, a shard acknowledged no write for 30 s after its last fault. The next election needed the vote of a primary that could not commit, and that primary never asked for a failover.

- **Cause:** A clone of the primary pinged the voters, whose pongs went to the node's address and so to the original. That took the difference of the two processes' clocks, 7.4 s, for a round trip, and added four of those to its timeouts (F9).
  Its own pings would have replaced the sample, but it pings only the ack set, and the clone also pinged a voter outside it.
- **Fix:** A process remembers the times of its pings for a minute, and ignores every other pong. That also covers the answers to an earlier process of the node.
- **A mistake in that fix:** It did not record the pings to other regions, so a primary dropped 98% of its pongs under `region_majority`, and measured no round trip. The region scenarios still passed.
  A reviewer, a model, saw the unused parameter. `TestAnswerToRegionPingMeasuresRoundTrip` now fails without the correction.
- **Not chosen:** Echoing the incarnation. Voters of earlier releases would not, and a clone from before the bootstrap has the incarnation of its original.
- **Test:** `TestOnlyAnswersToOwnPingsLengthenTimeouts`. The seed passes at c1fce32 with this fix alone.
