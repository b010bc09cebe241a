# `ClusterClient.Watch` of go-redis reported success for a payment that it never sent

**Found by** a tester, which is a model, with direct go-redis at its defaults. Without a primary, every call returned nil and paid nothing (3 of 3).
Under load it also followed 5 of 8 graceful restarts of a primary, and 2 of 6 kills on 8207e64.

**Cause.** The library makes four attempts at `WATCH`. If the last gets `MOVED`, it overwrites the error with the result of looking up the named node, and returns that nil.
Three things let a call reach its fourth attempt and then get `MOVED`:

- The fix of [repeated pipelines](../../docs/serving.md#refusals) answered `TRYAGAIN` and `MOVED` to the same node in turn. 8207e64 did not have this case.
- Three attempts found a node down, and the fourth reached it just after its restart as a replica.
- Three attempts timed out on a primary that was deposed meanwhile, or used TLS connections that a restart had closed.

**Two attempts that only narrowed it.** A restarted node answered `UNAVAILABLE` for 10 s, and then also to each connection's first request. Testers passed both, since no node can count a call's attempts.
With a restart every 4 s they cost 1,897 of 8,785 operations. Both are removed.

**Fix.** No node answers a `WATCH` of go-redis with `MOVED`. `Watch` never reloads the topology, so an error in its place would fail an application for up to a minute after every switchover.
`READONLY` does cause a reload, but the library overwrites that error in the same way. Any node therefore forwards the `WATCH` and its transaction, on a connection for that client alone, as the gateway does.
An `EXEC` is forwarded only if every one of its `WATCH` commands was, and aborts otherwise. Reads after the `WATCH` are forwarded too. What cannot be forwarded gets `UNAVAILABLE`.

**A second cause**, found by reading the same loop: a last attempt that finds the node's pool closed also returns nil. The library closes it a minute after a topology reply has omitted the node, and three attempts to dial a dead host take 76 s.
With a dialer that timed out and a killed primary, 6 of 6 such calls returned nil. `CLUSTER SHARDS` now lists those voters to go-redis, as failed, and the same calls returned the dial error.

**A bug of the fix**, found by a tester (a model). The function of `Watch` keeps its connection after `EXEC`. A further command got `MOVED`, so 78 of 78 calls committed and then returned that error.
Every request of such a connection is now forwarded (`TestRequestAfterForwardedTransactionIsForwarded`). The node cannot tell those from other callers of the pool, which need a `MOVED` before it stops.
A stopping node therefore redirects them, and then refuses that connection's `WATCH` for 1 s. If the client is still there, everything is forwarded again, so this happens once for each connection. Refusing until the reload cost 56 s of errors.
A client whose plain commands miss that second stays until its reload, so a power-off after the drain stalled one for 55 s; 8207e64 did not (`TestRarePlainCommandMovesGoRedisOffLeavingNode`, an expected failure).
Repeating the `MOVED` would move it, but each one can turn a committed call into an error that the application retries. That was not built.
That at first left out drains: after one, switching the node off stalled an application for 55 s. A drained node now acts as a stopping one (`TestDrainedNodeRedirectsClientsThatWatch`).
The tester also showed that a pipeline of alternating reads and writes inside the function got `UNAVAILABLE` after 500 ms.
[A later entry](go-redis-stays-on-drained-node.md) fixes most of that, and makes a drain wait for the reload.

**What remains.** With `DisableIdentity`, go-redis is recognized only by the lower-case `auth` of its `HELLO`, or by its lower-case `CLIENT MAINT_NOTIFICATIONS`. Without either it looks like an ioredis without a name, for which a forwarded `WATCH` would lose more watches.
That command was first rejected as a sign, because it is sent only until one connection has refused it. Nodes now accept it.
A voter that has been removed, or whose whole shard is omitted, cannot be listed. The library then returns nil without having sent any request, so no reply can prevent it. Listing every removed node for ever would make each client dial dead addresses.

**Cost.** Until the library reloads, a watched transaction takes one more hop and one more connection, and a drain waits for it. A client whose topology lacks a shard gets `UNAVAILABLE` for its `WATCH` there until then.
With 24 callers of go-redis and valkey-go, 24 switchovers gave no error and no lost update in 14,030 transactions. With eight of them replaced by kills, none of 17,354 was lost.

**Tests.** `TestWatchOfGoRedisReportsNoFalseSuccessAfterTimeouts` on real processes, and `watchredirect_test.go` and `forwardedwatch_test.go` of package `server`.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
