# A lingering WATCH kept a connection from being redirected

**Found** by a tester, which is a model, while checking [the fix of WATCH](direct-watch.md). No release had it. ioredis Cluster sends `UNWATCH` to a random node, so its watch lingers. After one switchover, 5 of 12 clients got `UNAVAILABLE` for every request that is too large to forward, for ever.

**Cause.** A watching connection never got `MOVED`, because libraries follow it without their watch. Nothing ended that state but `EXEC` or `UNWATCH`.

**Fix.** The protection only keeps a watch from being dropped *without the application's knowledge*. Once the watch is a minute old and the client has seen one `UNAVAILABLE` for it, later requests are redirected. `EXEC` on that connection still aborts.

**What failed.** The first fix needed only the error. The same tester then lost an update: on the shared connection of ioredis, another caller took the error, and its retry moved the watcher too. A time limit alone would lose the update of a slow transaction silently, so both are required.

**Test.** `TestConnectionIsRedirectedOnceItKnowsThatItsWatchIsLost` fails without the fix.

**Second fix.** Large requests still failed for that minute. They had been excluded from forwarding only because they would delay others on the shared connection to the primary.
Those of a watching connection are now forwarded on a stream of their own. `TestLargeRequestIsForwardedDespiteLingeringWatch` was seen to fail without that.

**Cost.** Such a client's requests are forwarded until its connection closes. Large ones share the 1.75 s timeout of forwarding.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
