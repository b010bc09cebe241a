# The audit log recorded additions that never happened

**Found** by a tester, which is a model. While a voter was dead, unrelated commands said that they added it to the ack set.

**Cause.** The preview used the last status of an unreachable node.

**Fix.** It counts only a node that answers.

**Test.** `TestDeadVoterIsNotReportedAsAdded` fails on 8207e64.

**Cost.** None.
