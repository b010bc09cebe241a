# One voter's key disabled the operations of every shard

**Found** by a tester, which is a model. The voter stored `x` as its shard's record. Every command failed, its own removal included.

**Cause.** The read of all shards failed as a whole on one value that did not decode.

**Fix.** The embedded store refuses such a write. An undecodable record counts as that shard's lost record, which `recover-store` replaces.

**Test.** `TestVoterMayWriteOnlyDecodableValues` and `TestUndecodableRecordFailsOnlyItsShard` fail on 8207e64.

**Cost.** None.
