# The gateway dropped the large replies of a pipeline

**Found by** a tester (a model), without any fault. Of 30 pipelined `GETDEL`s of 4 MiB that were read 2 s later, 13 deleted their keys and got `EXECUTED`. So did 7 of 93 large reads before a write. Release 8207e64 has the bug too.

**Cause.** A shared connection cannot wait until one client has read. At the client's limit of 64 MiB, the gateway repeats a plain read on a dedicated connection. It dropped the reply of a request that cannot be repeated.

**Fix.** Such a reply is kept beyond the client's limit. To bound that, the request takes a shared connection only while the client has at most four that return values.

**Rejected.** A dedicated connection for every such request would cost one for each pooled connection that pipelines a read before a write. Keeping all 32 replies would let one client fill the gateway's budget.

**What remains.** While the budget of all clients is exhausted, the reply is still dropped, because nothing else bounds the memory.

**Test.** `TestSlowReaderGetsEveryUnrepeatableReply`, seen to fail without the fix. The tester's script now holds with both kinds of request.

**Cost.** More pipelines take a dedicated connection, and a client can hold four replies beyond its limit. Speed was not measured.
