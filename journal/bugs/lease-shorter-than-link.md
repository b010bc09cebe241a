# Writes failed on a slow link because their lease had ended

Found by a tester (a model), in the fix for [late writes](late-abandoned-write.md). With 0.7 s of delay before the primary, 0 of 80 payments through the gateway succeeded.

**Cause.** Every request began with a lease of 500 ms, and the retry after its refusal did not fit the request timeout.

**Fix.** A sender times the `CASCADE.DEADLINE` that precedes its writes. For 10 s after a slow one, the shard's leases last four times as long as it took, within the caller's timeout.
Leasing always until that timeout was rejected: the write of a client that has left could then execute 1.75 s later on a healthy link too.

That left a sudden rise of the delay, and any delay of 1 s. Both were regressions: with 8 clients, release 8207e64 failed none of 171 writes at 0.7 and 1 s, and this build 48 of 142. Three more causes:

- The retry after a refusal waited for a probe, as if the primary had failed. A refusal for a fence or deadline now has a text of its own, and the retry follows at once.
- The refused attempt used up the request timeout, although the shard had answered. The gateway now restarts that timeout, once for each request.
- A stream sent nothing after 250 ms without a reply, so a request waited for most of a round trip before its own. The 250 ms now start after the last measured latency.

A learned lease also expired while the link was idle. Only a fast reply ends it now. On real processes no write of 229 failed at 0.7, 1 and 1.4 s; at 1.4 s the release fails most.

**Test.** `TestLeaseOutlastsSlowLink` and `TestNoWriteFailsWhenLinkBecomesSlow`, seen to fail without the fix.

**Cost.** The writes in flight at a sudden rise take two round trips. If the shard falls silent just after such a refusal, the gateway's error comes after up to 3.5 s.
