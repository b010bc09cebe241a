# Large writes that waited for their turn got UNCERTAIN

Found by a tester (a model). On a healthy shard, 222 of 268 concurrent `ZADD`s through the gateway failed. After the [leases](late-abandoned-write.md) were added, a second tester saw 12 of 16 `ZADD`s of 5 KB fail.

**Cause.** The gateway took the wait in the node's queue for an outage. The lease depended only on the size in bytes, and was shorter than the node's pacing.

**Fix.** A write of over 128 arguments is large too, and keeps its whole lease of 5 s while another client has one in flight. A shard that answers any client's large writes is not silent. Pacing takes at most half of a lease. In an outage, such a write's `UNCERTAIN` now comes after up to 5 s.

**Test.** `TestLargeWritesWaitForTheirTurn` and `TestPacingEndsBeforeTheDeadlineOfWrite`, seen to fail without the fix. Both cases now hold on real processes.

## Requests that wait for a large write's keys

`test/mixed` still logged errors for small requests on a busy machine. They are no regression: with 12 clients and values of 7 MiB, release 8207e64 failed 156 of 286 requests, and this build none of 348.
A request that waits for a locked key looks the same as one to a silent primary. While another client's large write is in the gateway, it now probes the primary on a new connection, and each answer restarts the timeouts, for at most 10 s.
`TestRequestsWaitForKeyOfLargeWriteWhilePrimaryAnswers` was seen to fail without that.

Probing for any slow request was tried for a lone large write, and failed `TestOutageIsAnsweredBeforeLibrariesTimeOut`: if only one connection loses its replies, the error then comes after a library's timeout.

The missing evidence is on the node, which now reports `has_large_requests` in `INFO clients`. The gateway probes for any request that has waited a third of its timeout, and restarts the timeouts only if the primary reports one.
That covers the large writes of direct clients and other gateways (`TestRequestWaitsForKeyOfDirectClientsLargeWrite`, formerly an expected failure). A slow shard costs each gateway two more connections a second. While large requests keep arriving, the error for a connection that loses its replies comes later.
The gateway cannot shorten that: the two cases look the same to it until the key is released, and an earlier error brings back the failures on a healthy shard. The node would have to report which connections it is holding, which was not built.

**Not explained.** A tester's recorded check still showed 57 gateway errors without a write gap in one of six runs after that fix, with 20 nodes on four cores. Each group of errors came beside large writes, so either no probe was answered
within 1.2 s or its answer did not count. The last three runs logged the probes, and had no such error.

Another tester (a model) got `UNAVAILABLE` and `UNCERTAIN` from a gateway for ten concurrent pipelines of 40,000 `INCR` on saturated cores, without a fault, in 2 of 7 runs. That was not traced.

## Deep pipelines on saturated cores

**Reproduced** with the cluster and the gateway on two cores beside six busy loops: in each of 4 runs, over half of the 400,000 `INCR` failed. The primary refused 1,050,000 of the 1,840,000 requests that it read, for their deadline or for following such a one.

**Cause.** Congestive collapse. The gateway sent 8,192 requests of each client at once, and the node needed longer than their lease of 500 ms to reach them. It refused them and all behind them, and the repeats expired in the same way.

| Requests in flight for each client | Failed runs | Refusals | Seconds for a run |
|---|---|---|---|
| 8,192 | 4 of 4 | 1,050,000 | 16 to 22 |
| 256 | 0 of 2 | 0 | 16 to 17 |
| A window from 128 to 8,192 that follows the queueing delay | 0 of 4 | 7,300 | 21 to 23 |

The window was chosen, because 256 would limit a client to 1,800 requests a second where a commit takes 140 ms. It compares each latency with the least one, so a long link does not shrink it.
The runs shared a busy machine, so their durations are not comparable. Without the busy loops, the gateway's capacity was 118,000 to 144,000 payments a second before, and 124,000 to 182,000 after, in three alternating runs.
`TestDeepPipelineSucceedsOnSlowNode` was seen to fail without the window. The errors beside large writes were not reproduced, and stay a known issue.
