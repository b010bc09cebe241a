# A second forced failover ignores the only log that holds old writes

- **Found by:** seed 780001870 of `TestOperationSeeds`. It was not shown on real processes.
- **Symptom:** A forced failover makes a voter errant, and its source then loses its disk. A second forced failover continues from an empty node, and rebuilds the errant voter,
  which held 112 committed frames (E7). The operator has accepted data loss, and is told that the source has no transactions. But the warning names only the writes since the first failover.
- **Cause:** `hasUsableLog` excludes an errant log whole, although its part before the fork is committed history.
- **Still open.** No fix was tried. Excluding errant nodes from the checker makes the seed pass, but hides the false warning.
- **Test:** `TestSecondForcedFailoverKeepsPrefixOfErrantLog`, an expected failure.

Two other seeds of that run failed P3 on commit 0b530db:

- 780005568 is a case of [an old voter that serves lost writes](bug-old-voter-serves-lost-writes.md). A fenced node returns to the routes, restarts on a copy of its disk from before the fence,
  and follows the old primary. A later change of the schedule hides it, without a fix.
- 780001176 is an error of the simulator, whose `getNodeStatus` omits `Unfenced`. With that field the seed passes; it has not been added yet.
