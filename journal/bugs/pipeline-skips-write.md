# A pipeline executed a write after an earlier one had timed out

**Found by** a developer (a model), who read [the Go client's fix](batch-skips-payment.md). Another (a model) showed it on real processes.

**Symptom.** An outage ended near the gateway's timeout. A pipeline's first write got `UNAVAILABLE` and its last one `OK`, so the application's retry of the first came second. A payment that relies on the first one's funds would be finally declined.
With 200 staggered pipelines and four pauses of all nodes, 16 were split in one pause. A pipeline of 400,000 writes was split in 7 of 7 outages of 1.8 to 2.2 s.

**Causes.**

- The periodic check fails a connection's requests together. But a stream also skips a single write whose time is up, and the next one had more time: it had arrived later, or a read between them had restarted the timeout. A forwarding node had the same gap.
- The refusal of requests that back-pressure had left unread ended at the shard's recovery, in the middle of the pipeline.

**Fix.** A `routing.Batch` spans a caller's requests to a shard on all streams, and none is sent after a skipped one. The gateway continues a batch while requests follow within 250 ms, and after a skip only for the rest of the burst of input.
A forwarding node's batch is its connection's queue, and it redirects the skipped requests. The same runs then split no pipeline.

**Failed attempts.** Ending a burst whenever the socket was empty between two requests still split the long pipeline in 7 of 7 outages, because it arrives in parts. After back-pressure only a pause of 250 ms ends it.
The Go client's pointer to the predecessor was not extended: a request that finishes early, such as an aborted `EXEC`, would break that chain.

**What it does not cover.** The gateway cannot see where a pipeline ends. As the manual says, requests that arrive over 250 ms after one that times out wait on, and a refusal ends after 2 s.

**Tests.** `TestPipelineExecutesNoWriteAfterFailedOne`, `TestRecoveryExecutesNoRestOfRefusedBacklog` and `TestForwardedWriteIsNotSentAfterSkippedOne`, seen to fail without the fix. The forwarded case was not run on real processes.

**Cost.** If an outage ends within about 50 ms of a timeout, a client that sends continuously on one connection gets errors for all its waiting requests to that shard. After back-pressure, a client that retries without a pause of 250 ms gets errors for up to 2 s more (`TestRetryAfterRefusedBacklogSucceedsOnceShardHasRecovered`, which is expected to fail). Speed was not measured.
