# A returning region with two recoveries erased the live history

**Found** by a tester, which is a model, on release 0.5.0. `east` had two forced failovers before its loss, and `west` then one. When `east` returned, it deposed the live primary, and the nodes in `west` were rebuilt from it. Status did not warn.

**Cause.** Each store counts generations by itself, and any higher generation passed for a descendant.

**Fix.** A recovery names the histories that it replaces, and `lineage.Compare` calls any other pair conflicting. See [possible voters and histories](../possible-voters-and-histories.md).

**Test.** `TestReturningHistoryWithMoreRecoveriesConflictsWithLiveOne`, `TestOnlySignedDescendantMakesRecoveredNodeDiscardItsLog`, and the mutants `G1-higher-generation` and `G1-unsigned-leader`.

**Cost.** The field `replaced_epochs` of format version 6, which adds one epoch for each earlier recovery to every control message. An operator must move the directories of an abandoned history away, even if its generation is lower.
