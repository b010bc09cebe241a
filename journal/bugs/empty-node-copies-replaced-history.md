# An empty node copied a history that a forced failover had left behind

**Found** by `TestStandbySeeds`, in 4 of its first 150 seeds. A node of the current history was empty or errant, and took a stream or a snapshot from one that had missed the failover, or
belonged to a conflicting one. In two seeds it then served the lost writes from the clients' routes.

**Cause.** A parent compares only logs, and an empty log is a prefix of any. The child refused the stamps of an earlier generation, but not a parent without a stamp, a conflicting history, or any donor.

**Fix.** A subscription and a request for a snapshot name the receiver's origin. `lineage.MayFeed` refuses unless the sender has that history or a descendant. The receiver cannot decide this,
since one without storage must be able to take a snapshot of a recovery that it has not heard of.

**Test.** `TestStandbySeeds` with the mutant `G1-seeds-foreign-parent`, and `TestDonorFeedsOnlyItsOwnHistoryAndThoseThatItHasReplaced`.

**Cost.** One field in a subscription, and one header. Nodes of 0.5.0 ignore both.
