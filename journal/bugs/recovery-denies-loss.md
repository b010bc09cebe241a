# `recover-store --accept-data-loss` lost payments and reported that none was lost

**Found** by a tester, which is a model. After a forced failover the cluster file kept its old roles. The new voters acknowledged 200 payments and died,
and the store was lost. The dry run named the risk, but the command ended with `no acknowledged write is lost`, and without the warning to keep clients away.

**Cause.** Only the survivors' `Status.Primary` named a real voter. The fence erases it, `KeepEvidence` did not restore it, and the plan made after the fence
replaced the accepted one. A second attempt of the same operation, which polls nodes that are already fenced, lacked all of that evidence.

**Fix.** `KeepEvidence` also keeps `Role`, `Primary` and `Children`. Each revision starts from the operation's last report (`Shard.AcceptedRecovery`):
its unproven voters remain possible voters until they answer, and its lost commits and lost generation remain evidence.

**Test.** `TestFenceKeepsEvidenceOfVotersOutsideClusterFile` and `TestRevisedRecoveryKeepsAcceptedRisk` fail without the fix.
On real processes the tester's case now ends with both warnings.

**Cost.** None measured.

## A repeated command omitted the warning

**Found** as a lead of a tester (a model), and then shown on real processes. A command that replaced an unfinished one did not warn to keep clients away from the old voters.

**Cause.** A new command has no accepted report. The first one's layout had made the old voters readers, or its fence had erased the name of their primary.

**Fix.** While a recovery is unfinished, the voters that it replaced remain possible voters. If the store is not current and no node that has caught up names a primary or a membership, so does each unreachable node.

**Test.** `TestRepeatedRecoveryWarnsOfOldVoters` on real processes, `TestRepeatedRecoveryWarnsOfVotersThatFirstOneReplaced` and `TestRepeatedRecoveryWarnsOfUnreachableNodesWithUnknownRoles` fail without the fix.

**Cost.** Such a repeat needs `--accept-data-loss` while a reader is down, or while a voter of an earlier forced failover is unfenced.

**Limit.** With outdated roles in the cluster file, the report otherwise names only the voters that a survivor knows of, such as the last primary.
