# Two concurrent drains both said "can be switched off"

**Found by** a tester, which is a model. Under `max_region_lag`, `drain east` beside `drain west` left no second region. Two drains of controllers' hosts left the store without a quorum.

**Cause.** The region checks ran only when a request was accepted, outside the compare-and-swap of its change. The last check of the store's quorum used a cached copy of the layouts.

**Fix.** `Stage.Apply` checks `max_region_lag` on the layout that it replaces. The rule `region_majority` allows a surplus voter between stages, so the runner checks it on the layout after all remaining stages. A drain reads the store after its last write, so at least one of two sees the other.

**Tests.** `TestSecondOfTwoConcurrentRegionDrainsIsRefused`, `TestSecondOfTwoConcurrentDemotionsKeepsRegionRule` and `TestDrainSeesConcurrentDrainInStore`. A test that raced two real commands five times passed without the fix, and was dropped.

**Cost.** One more read of the store for each drain. Both of two drains may fail, and their nodes stay drained until `undrain`.
