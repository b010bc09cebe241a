# An overlapping `force-failover` recovered the shard again

**Found** by a tester, which is a model, on release 0.5.0. A second command arrived between the record of the first and its primary, fenced the survivors again, and started another generation.

**Cause.** Only a working primary refused the command, and each later recovery supersedes the earlier one.

**Fix.** A recovery is refused while the operation that stored the shard's record still runs, and ends if another has stored a record since it was planned.

**Test.** `TestRecoveryWaitsForOneThatHasStoredItsRecord`. No test covers the race of a record between the plan and the fence.

**Cost.** An operator must cancel a recovery that has its record and cannot finish, before another.
