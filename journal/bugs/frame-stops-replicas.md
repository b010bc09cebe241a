# A committed frame ended every node that applied it

**Found by** a tester (a model). With a crafted collision of `IDEMPOTENT` fingerprints, two requests stored a timed record under a key without a time. Storage refused that after the commit, at every start.

**Causes.** `EXEC` took a replayed reply for a new decline, and storage validated a write that the primary had not.

**Fix.** The stored state decides which key takes a decline, and records have a SHA-256 from format version 4 on. Such a write has no effect, so a poisoned log opens again.
What else a replica refuses is an encoding that the builder cannot produce, or a frame over 32 MiB. The primary only estimated that size: `INCRBYFLOAT` can write more than it reserves.
It now checks the real size before it accepts a transaction.

**Tests.** `TestReplayedDeclineStoresNothingUnderAnInvalidKey`, `TestTimedRecordWithoutKeyTimeHasNoEffect` and `TestNoFrameExceedsThePayloadLimit`. The tester's script passes, and a cluster that it had poisoned under 8207e64 starts and passes `verify`.

**Cost.** A SHA-256 of each `IDEMPOTENT` request, and 16 bytes in its record.
