# A forwarded write executed after a reset

A tester, which is a model, showed this on real processes.

- **Cause:** Nothing canceled the forwarding queue.
- **Fix:** The reset event cancels it.
- **Test:** `TestResetWithdrawsForwardedRequests`. The original reproduction has not been run again.
- **Cost:** One callback for each connection. Speed was not measured.
