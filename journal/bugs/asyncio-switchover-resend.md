# redis.asyncio.RedisCluster applied plain writes twice at a switchover

Found by a tester (a model): up to 14 writes of 16 workers in 6 switchovers, without an error.

**Cause.** At every fifth `MOVED` the library closes all its connections, and re-sends their requests to the new primary. The former primary redirected one connection
at a time and forwarded the writes of the others, so those were in flight. The new primary has no record of a forwarded write.

**Fix.** A former primary forwards no plain write of redis-py, unless the connection watches keys. It has answered the writes of its own epoch before its first `MOVED`.
The script of the tester found 14 duplicates in each of 2 of 5 runs before, and none in 6 runs after, nor in 2 with a switchover every second.

**Cost.** The synchronous client has the same name, so its plain writes are redirected at once too. It repeats a redirected pipeline one command at a time.

**A second cause.** Tracing each attempt of the real library showed most duplicates on a node that had not changed its role. The library closes its connections to every node.
In plain text an unread reply then causes a reset, which the replay guard notices. Over TLS it sends `close_notify` and drains the socket, so the node saw a client that had read everything.
With 48 tasks on two shards, 8 switchovers gave 176 duplicates over TLS, and 30 gave none without it. A timeout of the library on a healthy node had the same gap.

**Second fix.** A write that is unanswered when redis-py closes is always remembered. So is the last answered one after `close_notify`, if some shard's primary has changed within 70 s.
The node waits up to 250 ms to learn of that. The synchronous client sends no `close_notify`. The same load then gave no duplicate in 16 switchovers, and 2,037 `UNCERTAIN` in 142,000 writes. Nor did 50 on one shard, or 40 on two with `socket_timeout`.

**Wrong guesses.** `READONLY` seemed to identify the asyncio client, but it sends that only to read from replicas; that version changed nothing. Never redirecting it would avoid the closes, but it would
then move only when the node stops, and the synchronous client repeats a whole pipeline after a close. No reply makes the library reload without closing, except those that it takes for a lost connection.

**Cost of that.** An application that opens an asyncio client over TLS for each request waits 250 ms between identical plain writes, and gets `UNCERTAIN` for all but the first in those 70 s. The synchronous client was measured as unaffected.

At first such a close after an answered, watched transaction also counted as a lost watch. A tester (a model) showed that this failed 90% of a slot's transactions without any fault, and 99% after a switchover.
Only the transaction itself is now remembered, since the library re-sends it unchanged (`TestCloseNotifyAfterWatchedTransactionLosesNoWatch`). If another caller's identical transaction takes that record, the re-send executes without its watch (`TestDiscardedAbortOfAsyncioKeepsWatchBesideIdenticalTransaction`, an expected failure).
Keeping the record would refuse that other caller's retries too, which are the same bytes as the re-send, after any clean close in those 70 s.

**Open.** A re-send can still reach another node than the first attempt, if the library closes before it reads the former primary's reply. The new primary then sees what it would see
for a new, identical write, as [after a crash](direct-library-resend.md). `TestWriteOfAsyncioAppliesOnceAcrossSwitchover` is the expected failure. With `socket_timeout`, the library can also discard
a reply that it has taken from a plain-text socket, and nothing tells that from the synchronous client's close. With that setting on two shards, 50 switchovers 0.6 s apart gave 17 duplicates, and 16 that were 3 s apart gave none.
The library's closes also fail some plain writes on every shard, mostly with `UNCERTAIN`.

**Tests.** `TestPlainWriteOfRedisPyIsNotForwarded` and `asyncclose_test.go` of package `server`, seen to fail without their fixes.

**A stall.** A tester (a model) paused a TLS gateway, and then a whole cluster, for 3 s beside this library with `socket_timeout=2`. Up to 47 and 25 increments applied twice; 8207e64 gave 80 and 64.
The resumed process writes its reply before it reads `close_notify`, and so takes the reply for read.

**Its fix.** The replay guard notes whether the reply to a connection's last input was late: it took 1.75 s, or the input was read just after a pause of the process that long. A node now detects such a pause as the gateway does.
After a late reply, `close_notify` of redis-py leaves the connection's writes remembered. The lateness of the whole pipeline would not do, because a long run of promptly answered large writes looks like one late pipeline.
The cost: if the client did read that late reply and then closes, the next identical writes get `UNCERTAIN`. A stall that neither process sees, such as one of the network, is not detected.
The tests are `TestWriteOfAsyncioAppliesOnceAfterStall`, `TestWriteOfAsyncioAppliesOnceIfItIsReadAfterPause` and the gateway's `TestWriteOfAsyncioIsRememberedOnlyIfCloseNotifyFollowsLateReply`, seen to fail without the fix.

On real processes, five pauses gave 50 duplicates through the gateway and 18 direct before the fix, and none in two runs of each after it. `UNCERTAIN` rose from 59 to 4,342 and 4,832 through the gateway, and from 108 to 109 and 3,068 direct,
beside 23,000 to 38,000 successes. That load repeats identical increments. The probable cause, by reading: the late reply is still unacknowledged at the close, so all of the connection's writes of the last second are remembered.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
