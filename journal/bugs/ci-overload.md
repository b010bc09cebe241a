# CI overloaded its own machine

**Found** in two full runs beside other work. `TestPrimaryIsKilled`, `TestFeedOmitsSessionRecords`, `TestReaderMovesUnderLaggingRelay` and `TestDailyOperations` missed time limits or lost a primary.

**Cause.** In each case `vmstat` showed over 500 runnable threads and over 300 that waited for the disk, on 32 cores. Logs had fsyncs of over 1 s. The stages `unit` and `race` started together,
and each of eight packages under the race detector ran up to 32 clusters.

**Fix.** `unit` and `race` run one after the other. `race` runs four packages at once, with eight tests each, and `compat` runs alone. No test, limit or workload changed.

**What failed.** Separating the two stages was not enough, because `race` alone reached that load. A library test's limit was raised from 60 to 200 s; two reviewers, which are models, called that looser, and it was undone.
