# The gateway drops the large replies of a pipeline

**Found by** a tester (a model), without any fault. Of 30 pipelined `GETDEL`s of 4 MiB that were read 2 s later, 13 deleted their keys and got `EXECUTED`. So did 7 of 93 large reads before a write. Release 8207e64 has the bug too.

**Cause.** A shared connection cannot wait until one client has read. At the client's limit of 64 MiB, the gateway repeats a plain read on a dedicated connection. It drops the reply of a request that cannot be repeated.

**A fix that was undone.** Such a reply was kept beyond the client's limit. To bound that, a client with more than four such requests took a dedicated connection. The tester's script then held.
But the gateway cannot know a reply's size in advance, so a pipeline of five `EXISTS` and one `INCR` took one too. Another tester (a model) ran that on 3,000 pooled connections over TLS.
All had to connect to the new primary at once, and one planned switchover failed 1,196 pipelines, against none before. That is worse than the bug.

**Not built.** Sending four such requests at a time on the shared connection would be complete, but makes an ordinary pipeline of 32 reads and a write take eight commits, and there was no time to test that under load.
Keeping all 32 replies would let one client fill the gateway's budget, and fail the replies of others.

**Tests.** `TestSlowReaderGetsEveryUnrepeatableReply` is the expected failure. `TestSmallPipelinesShareTheirConnections` fails with the undone fix.

**Fixed.** The reply is in memory anyway by the time its size is known, so it is kept. What had been missing was a bound: the shared connection that delivered it now reads on only while the gateway's budget has room, and a stalled reader is disconnected after 1 s as before.
Other clients' reads on that connection can wait that long. Their payments use another one (`TestUnrepeatableRepliesOfStalledReadersStayWithinBudget`).
