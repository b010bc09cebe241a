# `recover-store` waited for a node without storage

**Found** by a tester, which is a model, on real processes. The store was lost while one host's readers were replacing damaged storage. The command timed out,
and the shards after the first eight got no record, because the waiting steps held all slots.

**Cause.** A rebuild waited until every reachable node had adopted the store. A node without storage runs no replica, and cannot adopt until its snapshot ends.

**Fix.** The rebuild treats such a node as down. The leading controller tells it once it runs again.

**Test.** `TestStoreRecoveryDoesNotWaitForNodeWithoutStorage` fails without the fix.

**Cost.** None. A forced failover still refuses to pass over such a node, whose log may be the most advanced.
