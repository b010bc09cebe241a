# go-redis stalled after a drain, and its long pipelines in `Watch` failed

**Found by** a tester (a model). Both came with [the forwarding of its `WATCH`](watch-reports-false-success.md). The numbers are from real processes, with eight callers of a default `ClusterClient` that only uses `Watch`.

| How it showed | Cause | Fix |
|---|---|---|
| A drain ended after 8 s. Switching the node off then failed every caller's next call, after 20 s. | `Watch` reloads the topology only once a minute. | The drain waits while the former primary gets a `WATCH` of go-redis every 2 s, for up to 70 s. It took 60 s, and none of 20,205 calls failed. |
| In one of two runs, 14 pipelines of 500 reads and writes got `UNAVAILABLE`, and so did 427 other calls. | Each forwarded write waited for the read before it, which a retry would otherwise repeat after the write. | While keys are watched, the primary stores the replies of those reads. None of 18,446 calls failed. |
| With `DisableIdentity` and no password, `Watch` returned nil without running its function. | The library was not recognized, and got `MOVED`. | Nodes accept its lower-case `CLIENT MAINT_NOTIFICATIONS`, so each connection sends it. ioredis, redis-py and node-redis write it in upper case, and are still refused. |

**A failed attempt.** The push message `SMIGRATED` makes the library reload without failing a call. Sent before the reply to a forwarded `WATCH`, it moved the real library in a unit test, and did nothing on real processes.
The test had set `MaintNotificationsConfig`, and version 9.24 connects that message to a reload only if the field is not nil. A setting already exists (`ClusterStateReloadInterval`), so the code was removed.

**Rejected.** `READONLY` causes a reload, but as the last attempt's reply it is a false success. `MOVING` moves only the existing connections, and the library would keep dialing the old address.

**What remains.** A stop without a drain, and a client that pauses for 2 s between calls. Range reads are too expensive to run as writes, so a write still waits for them. With `Protocol: 2` or without notifications, an unnamed go-redis sends nothing that identifies it.

**Tests.** `TestLongPipelineInForwardedWatchSucceeds`, `TestUnnamedGoRedisIsRecognizedByItsNotifications` and the unnamed case of `TestWatchOfGoRedisReportsNoFalseSuccessAfterTimeouts` were seen to fail without their fixes. `TestFormerPrimaryAwaitsReloadOfGoRedis` checks the node's report; the drain itself was checked by hand.

**Cost.** A drain, and so each step of a rolling restart, takes up to a minute longer beside such a client. A forwarded read before a write can get `DISKFULL`, or `EXECUTED` for a reply over 64 KiB at a failure. Speed was not measured.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
