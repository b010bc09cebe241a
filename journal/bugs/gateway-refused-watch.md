# A refused WATCH aborted a later transaction at the gateway

Found by a tester (a model). After an outage, a pooled connection's next `MULTI`...`EXEC` returned null.

**Cause.** The gateway registered the watch before it knew the reply.

**Fix.** If every `WATCH` was refused, the watch ends with the first request of a new pipeline after all replies. An `EXEC` that was sent earlier still aborts.

**Test.** `TestRefusedWatchEndsOnceTheClientKnows`, seen to fail without the fix. The tester's case now holds on real processes.
