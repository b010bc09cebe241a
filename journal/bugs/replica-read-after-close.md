# `ReadAfter` of a closed client returned a connection's error

- **Found by:** a tester (a model).
- **Symptom:** After `Close`, `ReadAfter` and `ReadAfterOn` returned the error of a dial or of the library, not `ErrClosed`.
- **Cause:** Only the wait for a shard's members checked whether the client was closed, and a shard that was used before does not wait.
- **Fix:** Once the client is closed, a replica read that gets no reply returns `ErrClosed`, and tries no other node.
- **Test:** `TestReplicaReadAfterCloseReturnsErrClosed`.
- **Cost:** None.
