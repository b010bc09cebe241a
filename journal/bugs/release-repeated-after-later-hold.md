# The gateway executed a `RELEASE` after the `HOLD` that followed it

**Found by** a tester, which is a model. With both in flight at a failover, the `RELEASE` got `ok` instead of `NOHOLD`, and the hold was gone. `ACCOUNT.OPEN` before a `DEL` had the same flaw.

**Cause.** A repeatable write got no number, although its failure is not stored. Its retry was a new execution.

**Fix.** The gateway and a forwarding node number each repeatable write that is no payment and has no request id ([design](../unstored-results.md)).

**Test.** `TestRetryOfWriteWithoutStoredResultSeesNoLaterWrite`.

**Cost.** Two more element writes for each such request. Through a gateway, a repeated `ACCOUNT.OPEN` or `RELEASE` needs space on the disk.

**Still open.** A library that loses both replies sends both again on a new connection. The node then sees exactly what it sees if an application releases that hold and repeats its `HOLD`, so no rule for the second `RELEASE` is right for both.
Storing the first `NOHOLD` would make both attempts agree, but only by declining the `HOLD`, which the manual allows and this very pipeline needs. A `RELEASE` inside an `ATOMIC` has a request id, and is safe.
