# A move under a lagging parent was accepted and timed out

**Found** by a tester, which is a model. The command failed after its timeout, because the node could not move until the parent overtook it.

**Cause.** The check refused only a parent that was down.

**Fix.** It also refuses a parent that is over 5 s behind, unless the node is too.

**Test.** `TestMoveUnderLaggingParentIsRefused` fails on 8207e64.

**Cost.** None.
