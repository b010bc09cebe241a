# A format version was activated under a running old backup

**Found** by a tester, which is a model. When the backup's donor was upgraded last, activation followed within 2 s, and the backup was refused from
then on.

**Cause.** Only the donor remembered the old reader, and only until its restart.

**Fix.** In a shard with a backup, activation waits until every node has run for 20 s.

**Test.** `TestActivationWaitsUntilRestartedNodesKnowTheBackup` fails on 8207e64.

**Cost.** Activation is up to 20 s later.
