# A failover of the payer's shard reset the wait of its payments

**Found by** a tester, which is a model. With the payee's shard down, the warning vanished at the failover, and began again at 5 s.

**Cause.** The wait was measured on the primary's own clock, from when it first saw the backlog.

**Fix.** A primary's first load of a channel also reads the time of the oldest undecided payment, and the wait counts from there until a decision. The time in the chunk's index looked cheaper, but only shards with timed keys have it.

**Tests.** `TestReportedWaitOutlastsFailoverOfPayer`.

**Cost.** One more read for each load. If that payment's record has been deleted, the wait counts from the failover.
