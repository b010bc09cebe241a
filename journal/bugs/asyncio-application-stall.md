# A stall of the application made redis.asyncio repeat a write

- **Found by:** a tester (a model), while trying to break [the fix for stalls of the server](asyncio-switchover-resend.md).
- **Symptom:** With `socket_timeout=2`, two blocking calls of 2.5 s in the event loop made 13 and 12 increments apply twice through the gateway, and 10 on direct connections, without an error.
  8207e64 has 12. With stalls of 1 s, none of 2,586 did.
- **Cause:** After the stall, asyncio reads the reply and fires the timeout in one iteration. The library discards the reply, closes without a reset, and sends the write again. The replay guard took the reply for read.
- **Fix:** From 250 ms after a request of redis-py until its replies are read, the guard asks the kernel how far the client has read. If a reply lies unread for 1.75 s without progress, the close that follows counts as a lost connection.
  A further request shows that the library has accepted the reply. So does a connection that stays open: the close is two iterations of the loop away, so the guard allows twice the stall and 1.5 s.
  Over TLS the synchronous client is exempt, because it sends no `close_notify`.
- **Result:** With the real library and 16 tasks, two stalls gave 32 duplicates through the gateway and 16 direct before the fix. After it there were none, and 32 `UNCERTAIN` each.
  Nor were there any with stalls of 2.02 s, with three stalls in a row, or over TLS. Stalls of 1 s, and stalls of a running client without a timeout, gave no error.
- **Cost:** A client without a timeout that stalls, reads its reply and closes at once sends the same bytes at the same times as one that has timed out. The next identical write within a minute therefore gets `UNCERTAIN`
  (`TestNewWriteOfAsyncioSucceedsAfterStallAndClose`, an expected failure). If the request was a watched transaction, the close counts as a lost watch. No such error followed a stall of 1.4 s, or a close 8 s after one of 2.5 s.
  Each check takes five system calls: one check for a connection that is idle after a write, and four a second while a reply is outstanding. Speed was not measured.
- **A pause of the machine:** A tester (a model) stopped the application and its gateway together. The client then read its reply before the guard could look, and up to 15 writes applied twice.
  A reply that no check has seen read within 2 s now counts as a stall (`TestCloseAfterPauseOfMachineLeavesWriteThatWasNotSeenRead`, seen to fail without that). The tester's script gave 18 duplicates in one of two cases before, and none in four after.
  The cost: if only the server pauses within 250 ms of a write, and the client closes without another request, the next identical write gets `UNCERTAIN`.
  Stalls of 1 s gave 16 `UNCERTAIN` in one run on overloaded processors, whose cause was not recorded, and none in 105,000 writes without that overload.
- **Rejected:** Telling the two clients apart by their process needs access to the application's entry in `/proc`. Further bytes behind the reply would make only the client that has timed out reset, but RESP2 has none that a client ignores.
- **Open:** Nothing shows a server when an application on another host reads. Its close after a timeout looks like that of any idle connection (`TestWriteOfRemoteAsyncioAppliesOnceAfterStallOfApplication`, an expected failure).
  Shorter stalls between the parts of one large reply are not added up; a tester had one duplicate in three runs. A stall of 2.1 s and then one of 8 s gave 16 (`TestWriteOfAsyncioAppliesOnceAfterLongerSecondStall`, an expected failure).
  A longer allowance would fail more writes of clients that have no timeout.
- **Tests:** `TestWriteOfAsyncioAppliesOnceAfterStallOfApplication` of the gateway and the server, and `TestOnlyCloseThatMayFollowTimeoutOfAsyncioLeavesWrite`, seen to fail without the fix.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
