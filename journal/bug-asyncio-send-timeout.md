# A pipeline of redis.asyncio applies twice if its send times out

- **Found by:** a tester (a model), on real processes, without a fault.
- **Symptom:** With `socket_timeout=2`, one pipeline of 300,000 `INCR` (15 MB) through a gateway left 13% to 61% of its keys at 2 or 3, in 4 of 4 runs. So did a pipeline of 16 MB whose send
  was delayed by a blocking call, in 1 of 4 runs, and also without a gateway.
- **Cause, by reading:** The library has one timeout for the whole send. It then stops reading, but its transport flushes the buffer before it closes. The first connection therefore stays open and keeps executing
  while the library re-sends on another. The replay guard compares a write only with those of connections that have ended.
- **Open; no fix was tried.** The tester suggested distrusting an open connection that has sent for a timeout without reading. But every long pipeline of synchronous redis-py without a timeout looks the same,
  so that would stall or fail the identical writes of parallel loaders. No time was left to test it.
- **Avoiding it:** Keep a pipeline small enough to be sent within `socket_timeout`, or use `TRANSFER` and `IDEMPOTENT`.
- **Test:** `TestWriteOfAsyncioAppliesOnceAfterTimeoutOfItsSend`, which is expected to fail. It imitates the library's two connections.
