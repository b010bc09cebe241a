# The tail of a pipeline was forwarded after its head had been redirected

**Found by** a tester, which is a model. After a finished switchover, a redis-py pipeline of one deposit and 300 payments had up to 272 of them finally declined, in 5 of 20 runs.

**Cause.** A refusal extends only to the requests that have arrived, and redis-py writes a pipeline in parts of 6 KB. A former primary remembered only its gradual redirects.
Since [the fix for asyncio](asyncio-switchover-resend.md) it redirected the deposit at once, and then forwarded the payments of the next part. Large requests, slow pipelines,
a queued command of valkey-go and a `TRYAGAIN` during the election had the same gap.

**Fix.** The code that writes a refusal records it, so no reason can omit that. Nothing more of that connection is forwarded until the node has led again, unless it watches keys.

Another tester (a model) found two more gaps by reading; neither was reproduced on real processes. A stopping node answered `CLUSTERDOWN` to requests that it had not yet forwarded, after which
redis-py repeats a whole pipeline. They now get `MOVED` (`TestShutdownRedirectsRequestsThatItHasNotSent`, seen to fail without that).
A read after `READONLY` in the next part is answered locally, and misses the redirected write. Redirecting such reads for 1 s was tried and dropped: they look like any replica read after a `MOVED`,
which `TestReplicaServesOnlyReadsThatAllowIt` requires to work. They are now [redirected only for go-redis](pipeline-tail-reads-replica.md).

**Test.** `TestNothingIsForwardedAfterRefusalOfItsConnection`, all of whose five cases failed without the fix.

**Cost.** Such connections move to the new primary at once instead of gradually.
