# A drain released the last other region that had data

**Found by** a tester, which is a model. Under `max_region_lag`, `drain east` succeeded while the only node in west copied to an empty disk. Once east was off, every payment got `TRYAGAIN`.

**Cause.** Any node that answered the controller counted for its region.

**Fix.** A node counts if it has a stream and a working disk, and lags by no more than the bound, or 1 s if that is more. Removals, `set-region-lag` and `region loss` use the same test. A drain stays unfinished while replies depend on its node.

**Tests.** `TestDrainCountsOnlyRegionsThatAreCurrent`.

**Cost.** A drain is refused, or waits, until another region has caught up.
