# A pipeline of redis.asyncio applies twice if its send times out

- **Found by:** a tester (a model), on real processes, without a fault.
- **Symptom:** With `socket_timeout=2`, one pipeline of 300,000 `INCR` (15 MB) through a gateway left 13% to 61% of its keys at 2 or 3, in 4 of 4 runs. So did a pipeline of 16 MB whose send
  was delayed by a blocking call, in 1 of 4 runs, and also without a gateway.
- **Cause, by reading:** The library has one timeout for the whole send. It then stops reading, but its transport flushes the buffer before it closes. The first connection therefore stays open and keeps executing
  while the library re-sends on another. The replay guard compares a write only with those of connections that have ended.
- **Open; one attempt failed.** A prototype, which was not committed, made the writes of an open connection unsettled once it had read no reply for 1.5 s. It had no duplicate in three runs of the tester's script; one run without it had 40%.
  But a long pipeline of synchronous redis-py without a timeout looks the same. Beside one, another client's increments of a shared counter waited up to 1.8 s, and 4 of 31 got `UNCERTAIN` without any fault, against none of 58.
  One run of two identical loaders that started 2 s apart had no error.
- **Not tried:** Distrusting only a connection whose whole beginning equals that of the open one. It needs an index of open pipelines, and no time was left to test that.
- **Avoiding it:** Keep a pipeline small enough to be sent within `socket_timeout`, or use `TRANSFER` and `IDEMPOTENT`.
- **Test:** `TestWriteOfAsyncioAppliesOnceAfterTimeoutOfItsSend`, which is expected to fail. It imitates the library's two connections.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
