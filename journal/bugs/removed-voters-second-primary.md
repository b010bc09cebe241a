# Removed old voters returned as a second primary

**Found** by a tester, which is a model. After a forced failover and `remove-node` of the lost voters, those returned and acknowledged up to 1,319
payments that the shard never had.

**Cause.** Members and the store refused a removed node, which took the refusal for silence. The controller fenced only members.

**Fix.** A voter asks its members for their epoch, which they give even to a removed node, and fences itself when two report a later generation. The
layout also keeps each node that a recovery missed, even after its removal, until the controller has fenced it.

**Wrong turns.** A tester showed that the controller then fenced another cluster's nodes, which reused the ids and addresses. A node's status now
names its cluster (`TestNodeOfAnotherClusterIsNoMember`). `TestReturningHomeRegionDoesNotElect` failed in one of two CI runs, because fencing restarts
a replica and so ends its connections. It now accepts an ended connection only if the node's store identity has changed, and also fails if an old
voter leads.

**Test.** `TestRemovedVotersOfEarlierGenerationAreFenced` and `TestOperatorsRaceWithFaults` fail on 8207e64.

**Cost.** Each voter sends four small requests a second. Old voters that reach nobody still [cannot know](isolated-old-voters.md) of the failover.
