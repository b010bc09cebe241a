# A stall of the application makes redis.asyncio repeat a write

- **Found by:** a tester (a model), while trying to break [the fix for stalls of the server](bug-asyncio-switchover-resend.md).
- **Symptom:** With `socket_timeout=2`, two blocking calls of 2.5 s in the event loop made 13 and 12 increments apply twice through the gateway, and 10 on direct connections, without an error.
  8207e64 has 12. With stalls of 1 s, none of 2,586 did.
- **Cause, by reading:** After the stall, asyncio reads the reply and fires the timeout in one iteration. The library discards the reply, closes without a reset, and sends the write again. The replay guard takes the reply for read.
- **Open:** No fix was tried, for lack of time, so nothing has a cost yet. On the same host, the guard could remember a write whose reply stayed unread for the library's timeout before the close.
- **Test:** `TestWriteOfAsyncioAppliesOnceAfterStallOfApplication`, an expected failure, has the gateway's case.
