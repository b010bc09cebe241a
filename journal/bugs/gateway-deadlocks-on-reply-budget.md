# The gateway deadlocked on its reply budget when pipelines spanned shards

**Found by** a tester, which is a model. Eight clients each read 60 values of 1 MiB from one shard and then from another. Nobody got a reply for 1.7 s, and a third of the reads failed.

**Cause.** Replies of the second shard filled the budget, and waited for those of the first. Only a client at its own limit still read the upstream of its first request.

**Fix.** Every client that has taken its replies does. A shard that the gateway itself delays does not count as silent.
With more clients than loans there was a second cycle: each holds a loan of one shard, and its first request waits for one of the other. Such a client borrows beyond the limit.
Reading on instead would exceed the budget by a window of 1,024 replies for each loan.

**Test.** `TestPipelinesOverTwoShardsFinishBeyondTheBudget`.

**Cost.** Each loan can exceed the budget by one reply. While the budget is exhausted, a primary can get one more connection for each loan of another shard.
