# An empty process under a voter's id counted as that voter, fenced

**Found** by a tester, which is a model, on release 0.5.0. Two of three voters were cut off and kept committing. The operator started one of them empty on a new machine, as the runbook advises. `force-failover` then asked for no confirmation, and two primaries acknowledged payments.

**Cause.** The revocation skipped every id that answered. The refusal of the rule also hid the one that names the running nodes.

**Fix.** `isOnlyProcess` needs evidence: the member's incarnation, its disk on the same machine, or its machine and address, whose hash now ends each incarnation. The refusal of the rule includes the other one.

**Test.** `TestOriginalBehindAnotherProcessMayVote`, `TestMarksOfReplicasShowThatVoterWasReplaced`, `TestEmptyProcessOfUnknownIncarnationMayHideVoter`, and the mutant `S5-replaced-process`.

**Cost.** An incarnation has 9 more bytes. A voter that was emptied in place needs a confirmation if its machine has no id, if 0.5.0 named its incarnation, or if no voter, store or mark names that incarnation.
