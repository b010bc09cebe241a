# An election during a drain was recorded as a false alarm

**Found** by a tester, which is a model. It was seen once on the web page.

**Cause.** The audit log had no cause for a drained primary that an election replaced.

**Fix.** It names the drain.

**Test.** `TestElectionDuringDrainIsNoFalseAlarm` fails on 8207e64.

**Cost.** None.
