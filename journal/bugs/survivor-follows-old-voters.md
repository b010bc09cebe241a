# A fenced survivor served the lost branch as current

**Found** by a tester, which is a model. A survivor was cut off from the new primary before its first frame of the new generation. It streamed from an
old voter, and its reads returned writes that the shard did not have.

**Cause.** A stream of committed frames was accepted whatever its generation.

**Fix.** A node refuses a parent whose stamp is of an earlier generation than its own origin, and becomes readable only by a stamp of that origin's
generation or later.

**Test.** `TestSurvivorTakesNoFrameFromEarlierGeneration` fails without the fix.

**Cost.** None.
