# Reads missed their own writes on a former primary

A tester, which is a model, showed this on real processes.

- **Cause:** Replica reads ignored earlier forwarded or unapplied replies.
- **Fix:** The replica answers only once it has been current since them.
- **Test:** `TestReplicaReadFollowsForwardedRequests`. All four original reproductions now hold.
- **Cost:** Reads are briefly forwarded or redirected. Speed was not measured.
