# `recover-store` revived a pause or a drain that had been ended

**Found** by a tester, which is a model. On a restored store the command exited 0, and the next loss of the primary stopped the shard for good,
because failover was paused again.

**Cause.** A recovery started from the old copy's whole layout.

**Fix.** The layout of an old copy loses its drains, pins and pause, as with an empty store.

**Test.** `TestRecoveryDropsDrainsAndPauseOfRestoredStore` fails on 8207e64.

**Cost.** A drain or pause that is still needed must be repeated.
