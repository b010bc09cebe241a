# Pipelined range reads went back in time after a re-election

**Found by** a tester (a model). Two `HGETALL`s of one direct connection returned 46 and then 0 when the same node led two epochs in a row.

**Cause.** A large read runs on committed state, and then waits for a confirmation of its epoch. The first read's epoch ended, so it was executed again on the overlay, behind held writes.
The second had meanwhile read committed state in the new epoch, without those writes.

**Fix.** The executor records the state on which each stream last ran. It executes a committed read again if that is older. Comparing epochs on the connection, as the tester suggested, would race with the next election.

**Test.** `TestCommittedReadFollowsRepeatedReadOfItsConnection`, seen to fail without the fix. The tester's script passes.

**Cost.** One store for each group. After a re-election, a few more large reads run on the executor's goroutine.
