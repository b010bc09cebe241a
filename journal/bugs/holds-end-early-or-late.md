# Holds ended 29 s early, or 29 s late

**Found by** a tester, which is a model, on real processes whose wall clocks were all right.

- Early: one of three voters is cut off, and the other two are down for 45 s. They accept a hold of 30 s, and the third becomes the primary before its next exchange of readings. The hold ended after 1.2 s, and its money was spent.
- Early, found by another tester: after a stop of all voters for 40 s, `move-region` makes voters of readers that have kept running. A hold of 25 s ended after 1.5 to 5.5 s.
- Late: after a stop of all voters, one restarts at once and a second 30 s later. A new hold of 1 s lasted 30 s, and was captured after 10 s.

**Cause.** A deadline came from the latest steady clock of a majority, and the hold horizon from the earliest, as of each primary's last exchange. Steady clocks stop with their processes, so these were different scales.
The simulator missed it: its steady clocks restarted at the wall clock, and its oracle allowed the spread of all clocks.

**Fix.** [The horizon gains only elapsed time](../monotonic-hold-horizon.md), from format version 6 on. Before the activation, the horizon still approaches the voters' clocks, but by at most a tenth of the elapsed time.
That ends the early cases among upgraded primaries. The late one remains until the activation, because a primary of 0.5.0 would end holds early whose deadlines are on another scale.

**Tests.** `TestHoldOutlastsJumpOfSteadyClocks`, `TestHoldEndsOnTimeWhileSteadyClocksDiffer`, `TestHoldAgesThroughFailovers` and `TestHoldsKeepTheirTimeoutsThroughActivation` in `executor`.
`TestAccountSeeds` now allows no earliness whatever the clocks show, and fails with the mutant `hold-two-clocks`, which is the old logic.

**Cost.** The clock's element grows by its GTID. The time for which all voters were stopped, or a backup lay unrestored, is added to the holds that were live, and is never made up. Before, it was made up in ten times as long.
