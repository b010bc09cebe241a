# A forwarded write executed after a reset

A tester, which is a model, showed this on real processes.

- **Cause:** Nothing canceled the forwarding queue.
- **Fix:** The reset event cancels it.
- **Test:** `TestResetWithdrawsForwardedRequests`. Both original reproductions now hold.
- **Cost:** One callback for each connection. Speed was not measured.
