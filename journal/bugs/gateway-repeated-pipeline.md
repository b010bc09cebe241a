# The gateway made libraries repeat a pipeline

Found by a tester (a model). One `INCR` applied up to four times.

**Cause.** An oversized request closed the connection, and a late last request or a refused account got an error that libraries retry.

**Fix.** Oversized requests are discarded, by nodes too since a second tester repeated the case on a direct connection, and those errors become `UNAVAILABLE` and `NOPERM`. A first attempt kept `CLUSTERDOWN` for a request that arrived alone. A second tester showed that the last
6,000-byte part of a redis-py pipeline can look the same (182 `INCR`s stored 728), so no request gets it now. An application therefore sees every outage
that exceeds the request timeout. [Lost connections](gateway-replayed-writes.md) have their own entry.

**Test.** `TestOversizedRequestKeepsTheConnection`, `TestLateEndOfPipelineNeverInvitesRetry`, `TestLastPartOfPipelineNeverInvitesRetry`, `TestRefusedAccountNeverInvitesRetryOfPipeline`, seen to fail without the fix. The testers' cases now hold on real processes.
