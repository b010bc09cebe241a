# Libraries repeated a transaction without its WATCH

Found by a tester (a model). In an outage, ioredis and redis-py overwrote a conflicting write.

**Cause.** They retry `CLUSTERDOWN` without the `WATCH`.

**Fix.** A watching connection gets `UNAVAILABLE`, which the application must retry itself.

**Test.** `TestOutageNeverInvitesRetryWithoutWatch`: passed with the fix, not yet run without it. The tester's case now holds on real processes.
