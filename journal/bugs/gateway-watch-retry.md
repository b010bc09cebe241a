# Libraries repeated a transaction without its WATCH

Found by a tester (a model). In an outage, ioredis and redis-py overwrote a conflicting write.

**Cause.** They retry `CLUSTERDOWN` without the `WATCH`.

**Fix.** A watching connection gets `UNAVAILABLE`, which the application must retry itself.

**Test.** `TestOutageNeverInvitesRetryWithoutWatch`, seen to fail without the fix. The tester's case now holds on real processes.
