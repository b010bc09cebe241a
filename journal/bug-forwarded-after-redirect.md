# The tail of a pipeline was forwarded after its head had been redirected

**Found by** a tester, which is a model. After a finished switchover, a redis-py pipeline of one deposit and 300 payments had up to 272 of them finally declined, in 5 of 20 runs.

**Cause.** A refusal extends only to the requests that have arrived, and redis-py writes a pipeline in parts of 6 KB. A former primary remembered only its gradual redirects.
Since [the fix for asyncio](bug-asyncio-switchover-resend.md) it redirected the deposit at once, and then forwarded the payments of the next part. Large requests, slow pipelines,
a queued command of valkey-go and a `TRYAGAIN` during the election had the same gap.

**Fix.** The code that writes a refusal records it, so no reason can omit that. Nothing more of that connection is forwarded until the node has led again, unless it watches keys.

**Test.** `TestNothingIsForwardedAfterRefusalOfItsConnection`, all of whose five cases failed without the fix.

**Cost.** Such connections move to the new primary at once instead of gradually.
