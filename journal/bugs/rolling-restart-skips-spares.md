# A rolling restart skipped the free spare nodes

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The operator raised `payment_retention`, deleted an account and made a rolling restart. After a later split, the new shard expired payments by the old retention and accepted the deleted account.
- **Cause:** The plan listed only the members of shards, and a spare node ran its shard with the cluster file from its own start.
- **Fix:** `Status.ListProcesses` lists members and spare nodes, and the plan starts from it. A spare node reports its start time and build, and reads the cluster file again when it gets a shard.
  One that reports no current build gets no shard, which covers those that an earlier rolling restart has skipped.
- **Test:** `TestSpareNodesAreRestartedOrNamed`, `TestSpareOfEarlierReleaseOrWithUnwritableDirectoryGetsNoShard`, `TestSpareNodesTakeCurrentClusterFileAndAreReaddressed`, and with the real release `TestSpareNodesOfReleaseGetNoShardUntilRollingRestart`.
- **Cost:** A rolling restart has a step for each spare host. During an upgrade, no replacement or split can use a spare node until its host has restarted.
- **Rejected:** comparing a hash of the settings with the controller's. After `--only node`, or any edit that reaches only some machines, every spare node would be unusable, and dead voters would stay unreplaced.
- **Limit:** The restart of a spare node of release 0.5.0 into the same release cannot be observed. The command then trusts the operator's script.
