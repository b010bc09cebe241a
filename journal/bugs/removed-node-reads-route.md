# A removed node's certificate reads a shard's route

`/v1/route` answers any certificate of the cluster with the shard's epoch, origin and the id of its primary. It holds no address and no user data.

**Why it stays.** An old voter that was removed after a forced failover is refused everything else, and [fences itself](isolated-old-voters.md) by this answer.
Without it, removed voters that no controller reaches keep a primary, whose writes are lost.

**Rejected.** Answering only the removed nodes that the layout lists as unfenced misses those that a recovery did not know, as from a cluster file without them.
That would trade a loss of data for a disclosure that every client gets anyway.

`TestRemovedNodeCannotReadRoute` is an expected failure.

**Ending.** This is a limit, and docs/security.md states it. Every client learns the same epoch and primary, and a removed voter must be able to
read the route, since that is how it learns of a forced failover.
