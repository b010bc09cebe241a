# A forced failover exited 0, and the shard never committed

**Found** by a tester, which is a model. A second forced failover promoted an old voter that had committed frames of a lost branch. The new primary
needed it, and stayed blocked.

**Cause.** The voter could become errant only on the word of a confirmed primary, and the primary could not be confirmed without it.

**Fix.** A log from before the node's origin is errant on the word of any leader of that origin. The node keeps its incarnation through that rebuild,
since it has acknowledged nothing in the origin.

**Wrong turns.** With the first half alone, the rebuilt voter had a new incarnation, which the ack set could never admit.

**Test.** `TestForcedFailoverCommitsWithVoterOfLostBranch` fails without either half of the fix.

**Cost.** None.
