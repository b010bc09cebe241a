# A waiting spare node closed the connection of any other node

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** A request with a node's certificate got no reply, in place of status 403. No access was granted.
- **Cause:** The handler looked for the caller in a nil table of routes, and panicked.
- **Fix:** A waiting node has an empty table.
- **Test:** `TestWaitingSpareAndReplacedPrimaryRefuseRequests`.
- **Cost:** None.
