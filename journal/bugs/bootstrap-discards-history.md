# A repeated `bootstrap` made intact nodes discard the whole history

**Found** by a tester, which is a model. The store and two voters lost their disks, `bootstrap` was repeated, and six intact nodes discarded all 327
payments when they started.

**Cause.** Two empty voters could start a shard. The controller took any other store for an older one, and a node accepted the verdict of a foreign
primary with a higher epoch.

**Fix.** A new shard needs a majority of its voters. A node with a history that the record does not know is never fenced, and accepts no verdict from
another origin of its generation. A recovery refuses to choose between two such histories, which also covers two recoveries that drew the same
generation.

**Test.** `TestRepeatedBootstrapDiscardsNoHistory` and `TestNodeOfAnotherHistoryIsNeverOverwritten` fail on 8207e64.

**Second fix.** A majority of empty voters could still start a second history, which acknowledged writes and denied every earlier payment. `bootstrap`
took silence for an empty disk. It now waits until every node of the shard, readers included, has reported an empty log, since one reader may hold the only copy.
A quorum would not do for the same reason. `TestRepeatedBootstrapDiscardsNoHistory` required the second history, and now requires that none starts.

**Cost.** A shard can no longer be created before its nodes run. A node that the controllers' cluster file omits cannot be asked; it keeps its data.
