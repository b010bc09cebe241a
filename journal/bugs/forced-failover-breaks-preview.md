# `force-failover` lost writes that its preview promised to keep

**Found** by a tester, which is a model. With a survivor's disk stalled for 12 s, all 102 promised payments were lost and the command exited 0. Two
commands at once lost up to 160.

**Cause.** A node that was slow to be fenced, or that the other command had fenced, counted as unreachable. The new plan was stored without a
comparison with the accepted one.

**Fix.** A recovery waits while its result would keep less than the accepted plan, or while a node is opening its data. A later recovery supersedes an
earlier one, and waits for its last attempt.

**Test.** `TestForcedFailoverWaitsForItsSlowSource` and `TestRecoveryWaitsForNodeThatOpensItsData` fail on 8207e64.

**Cost.** To go on without a slow survivor, the operator must stop it and repeat the command.
