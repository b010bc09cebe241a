# `readdress` skipped the members that are spare nodes

- **Found by:** a reviewer and a tester, both models. The tester showed it on real processes.
- **Symptom:** After all machines had moved, the command exited 0, and the shard that a split had created stayed unreachable.
- **Cause:** It took its nodes from `nodes` of the cluster file, which has no shard for a spare node.
- **Fix:** It takes the shard of each spare node from `Status.ListProcesses`.
- **Test:** `TestSpareNodesTakeCurrentClusterFileAndAreReaddressed`.
- **Cost:** One more request, in a cluster with spare nodes.
