# A slowly read pipeline of redis.asyncio fails its next run

- **Found by:** a tester (a model), as a regression of b994ca3, [the fix for writes that applied twice after a stall](bug-asyncio-switchover-resend.md).
- **Symptom:** A client over TLS took over 1.75 s to read a `SET` and 600 `HGETALL`s, and exited cleanly. Its next runs got `UNCERTAIN` for their writes, through the gateway and directly, in 2 of 2 tries. 8207e64 has no such error.
- **Cause:** `History.Advance` measures from the last input, so the client's own back pressure counts as a late reply.
- **Open:** No fix was tried, for lack of time. Measuring from the last progress of the output is left to try.
- **Cost:** This is a cost of b994ca3, which stays: an honest error is milder than a silent duplicate.
- **Test:** `TestNewWriteOfAsyncioSucceedsAfterSlowlyReadPipeline`, an expected failure, has the gateway's case.
