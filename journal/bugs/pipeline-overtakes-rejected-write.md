# The next request overtook a write with `cause=ioerr`, `cause=diskfull` or `cause=oom`

**Found by** a tester, which is a model. With one bad sector, a deposit was refused and the payment in the same segment was declined for good. On a full disk, an `HDEL` ran behind a refused `HSET`.

**Cause.** A node extended such a refusal only on a resumable stream, and that stream's sender then repeated the later writes at once.

**Fix.** The node, the gateway, a forwarding node and a batch of the Go client refuse the later writes that they have received ([design](../unstored-results.md)). Reads and, on a node, the retries of stored payments still run.

**Tests.** `TestNoWriteOvertakesOneThatFullDiskRefused` and `TestNoWriteOvertakesRejectedOne`. Four older tests had expected the later write to run. Each now expects its refusal, and its success in the next burst.

**Cost.** On a full disk, a deletion fails if it is pipelined behind a write that adds data.
