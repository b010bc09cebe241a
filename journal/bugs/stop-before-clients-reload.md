# A stopping primary left while valkey-go still sent to it

**Found by** a tester, which is a model: six graceful stops under load failed 1,560 commands with `connection refused`. 8207e64 does the same.

**Cause.** The node took 200 ms without a forwarded request to mean that its clients had moved. valkey-go follows a `MOVED` without changing its slot map, and reloads that after a random delay.

**Fix.** Every request of a stock client counts, also one that is redirected. The tester's script then had no error in 75,064 commands.

**Test.** `TestStoppingNodeWaitsForClientThatItHasRedirected`, seen to fail without the fix.

**Cost.** The two stops that were timed took 2.4 and 3.5 s, in place of 2.3 s. A client that ignores `MOVED` holds a stop for its whole 8 s, and a drain until its timeout for redirects.
