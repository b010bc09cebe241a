# Through the gateway, `EXEC` ran after the payments role had refused a `WATCH`

**Found by** a tester, which is a model. A node replies `EXECABORT`. That role's transactions cannot write, so no data was affected.

**Cause.** The gateway dropped a watch whose requests had all failed, whatever the error.

**Fix.** It keeps one that the role has refused, and gives the node's reply to its `EXEC`.

**Test.** `TestExecFailsAfterForbiddenWatch`.

**Cost.** None.
