# `region loss` showed a restarted replica's uptime

**Found by** a tester, which is a model. After an outage of 44 s, status said that a region's loss would lose 3 s.

**Cause.** A node knew the time of its last frame only once the process had applied one.

**Fix.** It reads that time from its log at the start. If the log lacks the frame, it reports its lag as unknown, and `region loss` does not count it. The same case now gives 43.9 s against a true 43.3 s.

**Tests.** `TestLagAfterRestartIsAgeOfLastFrame` and `TestRegionLossIgnoresReplicasOfUnknownAge`.

**Cost.** One read of the log at the start. Until it reaches a primary, a restarted replica of an idle shard shows the age of the last write.
