# The gateway forgot writes whose replies were unread

Found by a tester (a model). A Node.js job called `incr()` in a synchronous loop of 5 s. Across a `SIGTERM` of the gateway, ioredis applied all 124 earlier writes twice without an error, and 74 across a `SIGKILL`.
A related case was known: an application that was paused for over 30 s repeated its last write.

**Cause.** The [replay guard](gateway-replayed-writes.md) took time for evidence that a reply had been read: 1 s if another request followed, and otherwise 30 s. ioredis sends without reading.

**Fix.** Before it forgets a write, and at a shutdown, the guard asks the kernel (`sock_diag`) whether the client's socket holds unread data. That is exact for a client in the same network namespace, which is the recommended deployment.
The last pipeline of an idle connection is kept for any time while the table is under a quarter full. After 30 s only a reset turns it into orphans, so a kill does not fail the old writes of idle pools.
A reset of an ioredis connection leaves all of its remembered writes, not only the last pipeline.

**Rejected.** Keeping 30 s of ioredis's writes would fail a busy counter for 30 s after each kill. Requiring the client's close at a shutdown would leave orphans for every idle pooled connection.

**What remains.** Nothing tells a server whether an application on another host has read what its kernel has acknowledged.

**Test.** `TestWritesAreKeptWhileTheirRepliesAreUnread` and `TestResetLeavesLastWriteAfterAnyPause`, seen to fail without the fix, and `TestUnreadInputOfLocalPeerIsVisible`. The tester's case now holds with both signals.

**Cost.** Four system calls a second for each connection that sends plain writes, and for each check of timeouts while its replies are unread.
