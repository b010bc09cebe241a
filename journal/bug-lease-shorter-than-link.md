# Writes failed on a slow link because their lease had ended

Found by a tester (a model), in the fix for [late writes](bug-late-abandoned-write.md). With 0.7 s of delay before the primary, 0 of 80 payments through the gateway succeeded.

**Cause.** Every request began with a lease of 500 ms, and the retry after its refusal did not fit the request timeout.

**Fix.** A sender times the `CASCADE.DEADLINE` that precedes its writes. For 10 s after a slow one, the shard's leases last four times as long as it took, within the caller's timeout.
Leasing always until that timeout was rejected: the write of a client that has left could then execute 1.75 s later on a healthy link too. A sudden rise of the delay can still fail the requests in flight.
The tester's case now has no error up to 0.7 s. At 1 s most requests still fail: one waits in the gateway until those before it are answered, and then has too little of its 1.75 s left.

**Test.** `TestLeaseOutlastsSlowLink`, seen to fail without the fix.
