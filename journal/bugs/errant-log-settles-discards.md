# An errant log made a committed frame look discarded

**Found** by the simulator, in 1 of 100,000 new seeds (740077701). A voter had truncated frames for an election that failed. Another program then extended its log and storage, and its audit listed a committed frame as discarded.

**Cause.** A start takes storage's position for committed, and `MaintainLog` settled discards against that history before any primary had verified it. The purge beside it already waited for that.

**Fix.** The log itself refuses to settle discards until the protocol has marked it as verified. `cascade inspect --shard` then says that its list may be incomplete.

**Wrong turn.** The first fix guarded one caller. A tester, which is a model, found the other by reading: the request behind `inspect --shard`, if a node restarts between that command's status and its request.

**Tests.** `TestOnlyVerifiedLogMakesDiscardsFinal` and `TestUnverifiedNodeReportsIncompleteListOfExcludedFrames` fail without the fix.

**Cost.** After a restart, discards stay provisional until the node has followed a primary.
