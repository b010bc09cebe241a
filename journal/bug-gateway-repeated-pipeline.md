# The gateway made libraries repeat a pipeline

Found by a tester (a model). One `INCR` applied up to four times.

**Cause.** An oversized request closed the connection, and a late last request or a refused account got an error that libraries retry.

**Fix.** Oversized requests are discarded, and those errors become `UNAVAILABLE` and `NOPERM`. [Lost connections](bug-gateway-replayed-writes.md) have their own entry.

**Test.** `TestOversizedRequestKeepsTheConnection`, `TestLateEndOfPipelineNeverInvitesRetry`, `TestRefusedAccountNeverInvitesRetryOfPipeline`, seen to fail without the fix. The testers' cases now hold on real processes.
