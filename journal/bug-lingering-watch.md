# A lingering WATCH kept a connection from being redirected

**Found** by a tester, which is a model, while checking [the fix of WATCH](bug-direct-watch.md). No release had it. ioredis Cluster sends `UNWATCH` to a random node, so its watch lingers. After one switchover, 5 of 12 clients got `UNAVAILABLE` for every request that is too large to forward, for ever.

**Cause.** A watching connection never got `MOVED`, because libraries follow it without their watch. Nothing ended that state but `EXEC` or `UNWATCH`.

**Fix.** The protection only keeps a watch from being dropped *without the application's knowledge*. Once the client has seen one `UNAVAILABLE` for it, later requests are redirected. `EXEC` on that connection still aborts.

**Rejected.** A time limit would lose the update of a slow transaction silently.

**Test.** `TestConnectionIsRedirectedOnceItKnowsThatItsWatchIsLost` fails without the fix.

**Cost.** Such a client sees one error, so the original reproduction, which allows none, still reports it. If all its requests are small, they are forwarded until the connection closes.
