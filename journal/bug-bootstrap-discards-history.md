# A repeated `bootstrap` made intact nodes discard the whole history

**Found** by a tester, which is a model. The store and two voters lost their disks, `bootstrap` was repeated, and six intact nodes discarded all 327
payments when they started.

**Cause.** Two empty voters could start a shard. The controller took any other store for an older one, and a node accepted the verdict of a foreign
primary with a higher epoch.

**Fix.** A new shard needs a majority of its voters. A node with a history that the record does not know is never fenced, and accepts no verdict from
another origin of its generation. A recovery refuses to choose between two such histories, which also covers two recoveries that drew the same
generation.

**Test.** `TestRepeatedBootstrapDiscardsNoHistory` and `TestNodeOfAnotherHistoryIsNeverOverwritten` fail on 8207e64.

**Cost.** A majority of empty voters can still start a second history. Both are kept, status names them, and an operator must stop the wrong one.
