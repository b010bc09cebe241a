# Large writes that waited for their turn got UNCERTAIN

Found by a tester (a model). On a healthy shard, 222 of 268 concurrent `ZADD`s through the gateway failed. After the [leases](bug-late-abandoned-write.md) were added, a second tester saw 12 of 16 `ZADD`s of 5 KB fail.

**Cause.** The gateway took the wait in the node's queue for an outage. The lease depended only on the size in bytes, and was shorter than the node's pacing.

**Fix.** A write of over 128 arguments is large too, and keeps its whole lease of 5 s while another client has one in flight. A shard that answers any client's large writes is not silent. Pacing takes at most half of a lease. In an outage, such a write's `UNCERTAIN` now comes after up to 5 s.

**Test.** `TestLargeWritesWaitForTheirTurn` and `TestPacingEndsBeforeTheDeadlineOfWrite`, seen to fail without the fix. Both cases now hold on real processes.
