# The gateway executed a `RELEASE` after the `HOLD` that followed it

**Found by** a tester, which is a model. With both in flight at a failover, the `RELEASE` got `ok` instead of `NOHOLD`, and the hold was gone. `ACCOUNT.OPEN` before a `DEL` had the same flaw.

**Cause.** A repeatable write got no number, although its failure is not stored. Its retry was a new execution.

**Fix.** The gateway and a forwarding node number each repeatable write that is no payment and has no request id ([design](../unstored-results.md)).

**Test.** `TestRetryOfWriteWithoutStoredResultSeesNoLaterWrite`.

**Cost.** Two more element writes for each such request. Through a gateway, a repeated `ACCOUNT.OPEN` or `RELEASE` needs space on the disk.
