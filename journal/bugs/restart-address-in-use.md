# A node exited when it restarted its replica

A tester, which is a model, saw 3 exits with "address already in use" in 60 forced failovers on busy cores.

- **Cause:** `network.Serve` closed its listener in a goroutine for which nobody waited. The caller's second `Close` returned at once, and the next replica bound the address too early.
- **Fix:** `Serve` waits for that `Close`. The peer port and the client port both use it.
- **Test:** `TestServeReturnsOnlyAfterListenerIsClosed`.
- **Cost:** None.
