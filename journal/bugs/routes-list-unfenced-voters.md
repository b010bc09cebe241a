# Routes sent clients to old voters that were not fenced

**Found** by a tester, which is a model. After a forced failover the routes listed the missing voters as readers, while they still served the lost
history.

**Cause.** A recovery changed their role, and routes did not tell a fenced node from one that had missed it.

**Fix.** The layout lists the nodes that a recovery could not reach, and routes show them as drained until they adopt the store.

**Test.** `TestRoutesOmitNodesThatMissedForcedFailover` fails on 8207e64.

**Cost.** A returning node gets clients about a second later.
