# A late reply just before its close made redis-py repeat a write

- **Found by:** a tester (a model), with a gateway paused for 2.05 s and `socket_timeout=2`, without TLS.
- **Symptom:** 27 and 39 increments of redis.asyncio applied twice in ten pauses, and 3 of the threaded client. Direct connections had 6. 8207e64 had 1,013.
- **Cause:** The reply arrived between the library's timeout and its close. asyncio reads and discards it, and the threaded client sends its FIN before the reset.
  [The fix for stalls](asyncio-switchover-resend.md) distrusted only a `close_notify` after a late reply.
- **Fix:** Any close of redis-py within 1 s of a late reply counts as a lost connection. The lateness must be the server's: back pressure of the client does not count. A node now marks input after its own pause without TLS too.
- **Result:** The tester's script gave 10 duplicates before the fix. It gave none after it, in one run each of asyncio, threads and direct connections.
- **Cost:** A client without a timeout that reads a reply after 1.75 s and closes within 1 s makes the next identical plain write get `UNCERTAIN`. In the script those errors rose from 266 to 352 of 40,000 calls.
- **Open:** A pause below 1.75 s is not added to the time of a request that has waited for it in the socket (`TestWriteOfRedisPyAppliesOnceAfterShortPauseAndSlowCommit`, an expected failure).
  The tester saw that once. The kernel's age of the input would show it, but also counts the client's own back pressure; that was not tried.
- **Tests:** `TestWriteOfRedisPyAppliesOnceIfCloseFollowsLateReply` and `TestWriteOfRedisPyIsRememberedIfCloseFollowsLateReply`, seen to fail without the fix.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
