# A recovery overlooked a node that had just returned

**Found** by `TestRepeatedBootstrapDiscardsNoHistory`, which failed once on a loaded machine: `recover-store` found nothing to change, although four
nodes with another history had been running for a second. A forced failover could have left out its most advanced survivor in the same way.

**Cause.** A controller waits only 50 ms for a node that did not answer its last poll, which is less than a round trip to another region.

**Fix.** Before it plans a recovery or a bootstrap, a controller gives such nodes as long as a first poll.

**Test.** `TestRecoveryPlansWithDistantNodeThatHasJustReturned` fails without the fix.

**Cost.** These commands take up to 2 s longer while a node is silent.
