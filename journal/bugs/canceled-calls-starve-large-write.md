# Canceled calls of the Go client starved a large write

Found by a tester (a model). The write never finished while other calls were being canceled.

**Cause.** Each cancellation raised the fence that all streams of the shard share, and could reset the connection. Both restarted the large write.

**Fix.** A canceled call returns only after its lease, so it raises no fence. A canceled request that can no longer write resets no connection that carries a large write.

**Test.** `TestCanceledCallsSpareLargeWrite`, seen to fail without the fix. The case was not rerun on real processes.

**Why the late return stays.** `ErrUncertain` promises that the write follows no later one of any sender. A write that the network holds can be stopped only by its lease, or by a fence that the shard has acknowledged,
which needs the primary that is not answering. So an immediate return would let the write overwrite a later one.
