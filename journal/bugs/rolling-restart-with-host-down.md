# `rolling-restart` was refused with one host down

**Found** by a tester, which is a model. In the default layout, `--only node` was refused because the store would lose its quorum, although no
controller would restart.

**Cause.** A step drained its whole host, and a drained host's controller counts as stopped.

**Fix.** While a controller is down, a step drains only its nodes.

**Test.** `TestNodeStepSparesItsControllerWhileAnotherIsDown` fails on 8207e64.

**Cost.** None.
