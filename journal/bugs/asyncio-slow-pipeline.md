# A slowly read pipeline of redis.asyncio failed its next run

- **Found by:** a tester (a model), as a regression of b994ca3, [the fix for writes that applied twice after a stall](asyncio-switchover-resend.md).
- **Symptom:** A client over TLS took over 1.75 s to read a `SET` and 600 `HGETALL`s, and exited cleanly. Its next runs got `UNCERTAIN` for their writes, through the gateway and directly, in 2 of 2 tries. 8207e64 has no such error.
- **Cause:** The guard measured from the last input, so the client's own back pressure counted as a late reply. The library's timer starts again for each reply.
- **Fix:** The guard measures from the last progress: more bytes acknowledged, or on the same host more bytes read. The closed window of another host counts as progress, because it reopens only after many reads.
  A slow pipeline still counts as timed out if the client closes before all replies have reached it. Lateness is judged before progress is credited, since the progress after a pause of the server can be the library's draining.
- **Rejected:** The time of the last write to the socket. The kernel accepts more only when a third of its buffer is free, which a slow reader can take seconds to achieve.
- **Result:** With the real library, 3 of 4 repeated runs got `UNCERTAIN` before the fix, and none of 8 after it. Each took 4 to 8 s. In another try on an overloaded machine, with failover enabled, one direct run of 4 still did,
  probably by the rule for the 70 s after a change of primary; that try did not record the epochs.
- **Cost:** The checks of [the fix for stalls](asyncio-application-stall.md). They are 250 ms apart, so a pause of 1.25 s in the middle of a pipeline can count as a timeout.
- **Tests:** `TestNewWriteOfAsyncioSucceedsAfterSlowlyReadPipeline` and `TestOnlyStallMakesSlowReaderOverTLSLeaveWrite`, seen to fail without the fix, and `TestReplyIsLateOnlyIfLibraryMayHaveTimedOut`.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
