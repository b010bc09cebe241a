# `ClusterClient.Watch` of go-redis reported success for a payment that it never sent

**Found by** a tester, which is a model, with direct go-redis at its defaults. Without a primary, every call returned nil and paid nothing (3 of 3).
Under load it also followed 5 of 8 graceful restarts of a primary, and 2 of 6 kills on 8207e64.

**Cause.** The library makes four attempts at `WATCH`. If the last gets `MOVED`, it overwrites the error with the result of looking up the named node, and returns that nil.
Two things let a call reach its fourth attempt and then get `MOVED`:

- The fix of [repeated pipelines](../docs/serving.md#refusals) answered `TRYAGAIN` and `MOVED` to the same node in turn. 8207e64 did not have this case.
- Three attempts found a node down, and the fourth reached it just after its restart as a replica.

**Fix.** A node gives a `WATCH` of go-redis no reply that the library retries, other than a real redirect. It gives no redirect either within 10 s of its start,
twice the library's dial timeout, unless it has led since. The reply is `UNAVAILABLE`, which ends the call with an error.

**First attempt.** The 10 s alone were not enough. Another tester, a model, showed that go-redis does not check an idle TLS connection, so three pooled ones that the restart had
closed used up three attempts 12 s later (3 of 3). The fourth then opens a connection. Such a node therefore never redirects a `WATCH` that is its connection's first request.

**Rejected.** Never redirecting this `WATCH` would close the remaining case. But `Watch` does not reload the topology, so an application that sends nothing else
would fail for up to a minute after every switchover.

**What remains.** A call can still reach its fourth attempt without the node's knowledge: if three attempts time out or fail in the network, as during a pause or partition
of a primary that is deposed meanwhile, and the fourth arrives. Closed TLS connections can do the same if the fourth attempt takes a connection that another caller has just opened, or if the node has led since its restart. The gateway never answers `MOVED`.

**Cost.** An application that sends only `Watch` calls directly gets errors for up to 10 s after its former primary restarts, and then one on each new connection to it. Any other command reloads the topology and ends that.
With a restart every 4 s, 1,897 of 8,785 operations got `UNAVAILABLE`, and none a false success. A `WATCH` waits 1 s for a primary instead of 4 s.

**Tests.** `TestWatchOfGoRedisIsNotRetriedDuringOutage`, `TestWatchOfGoRedisIsNotRedirectedJustAfterStart`.
