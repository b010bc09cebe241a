# Two old clusters accepted each other's tokens

**Found by** a reviewer (a model), by reading. A read or a change feed with a token of the wrong cluster was served and not refused.

**Cause.** A token names no cluster. Since format version 3 a shard starts at a random epoch, but upgraded shards kept counting from 1.

**Fix.** Once version 4 is active, voters whose epoch is below 2^20 within its generation treat an epoch between 2^34 and 2^35 as promised. It is a hash of the origin's store id, so all voters compute the same,
and no new cluster draws it. The primary then has itself elected again, as it does for any higher promise. That one gap counts as neither a recovery nor a foreign history, so a lagging replica waits for a new token.
No summary of a GTID set spans it, because that would contain the epochs of other clusters.

**Rejected.** A fourth field breaks every released parser of tokens. Adding a hash to the epoch only inside tokens makes them differ from the GTIDs in records, status and `restore --gtid`.
A random draw by each candidate could leave a second gap, which would look like a recovery.

**No fix** exists for tokens from before the activation: both clusters have issued the same string, and each must still accept its own.

**Tests.** `TestOldClusterRefusesTokenOfAnother` upgrades a cluster of release 7024824. `TestShardSkipsSharedEpochsAtActivation`, seen to fail without the fix, activates with a voter and a relay down.
`TestSkipToOwnEpochsIsNoRecoveryAndExcludesOtherClusters` covers the sets.

**Cost.** One election for each such shard, which aborts its open `WATCH` transactions, and 4 more bytes in each later payment record. The election waits while failover is paused.

**Ending.** "No fix" was wrong: a cluster may refuse its own old tokens. Once a shard has left the shared epochs it does, unless a feed's consumer names the cluster, and the `duplicate`
of an old payment returns the first GTID of the shard's own epochs. `TestOldClusterRefusesTokenOfAnother` covers each case.
