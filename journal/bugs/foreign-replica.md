# The Go client read from another cluster

Found by a tester (a model). A reused address gave another cluster's balance.

**Cause.** Replica connections skipped the check of `cluster_id`.

**Fix.** They make the same handshake as others, for one more round trip.

**Test.** `TestReplicaOfAnotherClusterIsRefused`, seen to fail without the fix. The tester's case now holds on real processes.
