# Libraries repeated plain writes after a timeout or a restart of the gateway

Found by testers and a reviewer (models). Without any fault, a go-redis pipeline of 3,000 `ZINCRBY`s that outlasted the library's
timeout stored 5,501. Across a `SIGTERM`, 50,000 `INCR`s stored 59,519. The manual admitted the same for a kill or a pause.

**Cause.** A re-sent request has no identity. The only defence was a timeout shorter than the library's, so every other end of a connection repeated writes.
At `SIGTERM` the gateway stopped reading in the middle of a pipeline, and reset the socket.

**Fix.** A library re-sends only after a connection has ended, and the gateway sees that. Package `replayguard` keeps a digest of each plain write, in a mapped
file, until the client has read the replies of its pipeline. If the connection or the process ends first, the next identical write gets `UNCERTAIN`, once the
first can no longer execute. A dropped `WATCH` is recorded in the same way. A shutdown ends each connection between two pipelines, with a half-close.

Three simpler rules do not work:

- "A reset is an unclean end." A client with `SO_LINGER` 0 resets every connection. The first version therefore counted only unanswered or late pipelines, and a tester got duplicates from a proxy's reset and from a paused application. A reset now leaves the last pipeline too, unless the client names itself Jedis.
- "Input after all replies starts a new pipeline." Libraries flush a long pipeline in parts, and the gateway can catch up between them.
- "The hang-up precedes the re-sent request." Behind a full receive buffer of a paused gateway it does not, so large input after a pause is not executed.

That tester also lost an update when another client's transaction used up the record of a dropped `WATCH`, which now applies once to every connection for a minute. A limit of 3 s did not cover ioredis's back-off.
The same tester had a 40 KB `APPEND` apply twice: a connection that hung up while it waited for the first attempt's outcome was let through. It now gets `UNCERTAIN`.

Another tester dropped a `WATCH` in three more ways: a re-sent payment transaction was not checked, the record named a slot instead of a shard, and a
further `WATCH` hid the lost one. `TestRestartDropsNoPartOfWatch` has all three. That tester also got duplicates when replies were dropped for 6 s:
a close now counts as clean only if the client has acknowledged all replies (`TestWriteWhoseReplyWasNotDeliveredIsNotRepeated`). That alone did not fix the case,
since the loss delays the close too. The writes of an idle connection whose replies are still being retransmitted after 1.75 s now count as unread
(`TestWriteIsNotRepeatedWhileItsConnectionLosesPackets`).

A later tester passed ioredis's `WATCH` in three further ways: a proxy's reset left no record, a transaction that only reads was not checked, and the record expired
between the reconnection and the transaction (`TestFirstTransactionOfIORedisIsRefusedAfterAnyEndOfItsWatch`). That tester also got `UNCERTAIN` for 50 new writes of a connection that had
survived packet loss. Such a connection now takes its orphans back with its next request (`TestConnectionThatRecoversFromPacketLossLeavesNoOrphans`).

redis-py's `transaction()` applied twice in 4 of 18 kills: it takes a lost reply for an abort, and its next attempt has other values. Its `WATCH` is now recorded like a write
(`TestRedisPyRestartsNoCommittedTransactionAfterKill`). The record belongs to the pipeline of `EXEC`; in that of `WATCH`, a reset withdrew it. Another caller's identical `WATCH` can take it.

A developer (a model) noticed that the asyncio client, over TLS, acknowledges and discards the replies that follow its close, which looked like a half-close. A close of redis-py before its last reply no longer counts as one
(`TestWriteOfRedisPyIsNotRepeatedAfterCloseThatDrainsItsReply`; not run on real processes). That first applied to every close, and a tester (a model) got `UNCERTAIN` for up to 97% of the next run of a loader
whose writes of 5 KB had looked like one late pipeline (`TestCloseOfRedisPyAfterItsLastReplyFailsNoLaterWrite`).

**Limits.** RESP marks neither the end of a pipeline nor the reading of a reply. The guard infers the first from the sizes and times of reads, and assumes the
second after 1 s unless it [knows better](unread-replies-forgotten.md). It cannot see a request that is re-sent to another gateway, or while the first connection still looks open.

**Why those two cannot be fixed.** In one history, a library sends `INCR k`, a proxy acknowledges the reply and drops it, and the library re-sends on a new connection while the proxy keeps the first open.
In the other, the reply is read, the connection returns to the pool, and another worker sends its own `INCR k` on a new connection. The gateways and nodes together receive the same packets at the same times,
whether the second connection goes to the same gateway or to another, so sharing records between gateways does not tell the two apart. The first needs one execution, and the second two. `UNCERTAIN` for both would
fail every counter that two pooled connections increment. Shared records would help only where the first gateway sees a reset or dies. Every plain write would then need a digest in the log, and a second write
to withdraw it, and the re-send could still arrive before the first gateway has noticed anything.

**The attempt at shared records.** Two gateways in one process were given the same `Guard`, which is sharing without delay or failure, and so better than any real design. A second `INCR` then still executed after a close that
followed the reply, and while the first connection stayed open, which are the two expected failures. It got `UNCERTAIN` only if the first connection had closed before its reply. That case alone would cost every plain write two more writes
to the log, and a new format, so it was not built.

**Cost.** After a kill, about a second's worth of identical plain writes, or a whole long pipeline's, get `UNCERTAIN` although they are new, and the first waits up to 1.75 s.
A shutdown can take a second longer. After one that dropped a `WATCH`, an application that opens a connection for each transaction fails for a minute. That is now limited to connections with the watcher's library name (`TestDroppedWatchFailsNoTransactionOfAnotherLibrary`); nothing else identifies the watcher's next connection. Each plain write takes a hash and 8 bytes of the file. The throughput was not measured.

**Test.** `replay_test.go` of package `gateway`, the tests of `replayguard`, and `TestLibraryRetriesRepeatNoWriteAndDropNoWatch` with five libraries on real processes. The first were seen to fail without the fix, except the one against false matches.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
