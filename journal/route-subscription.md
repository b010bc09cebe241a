# What 1,000 gateways cost a fleet

**Problem.** For each shard, a gateway opened new TLS connections to a seed and to each region every 30 s, and every second in an outage. A tester (a model) extrapolated 3 to 8 cores for 1,000 idle gateways
and 64 shards, and 70 to 120 in a fleet-wide outage. The targets were 1 and 5.

That figure counted only the seeds. The larger idle cost was on the voters: each gateway renewed a `CASCADE.WAITPRIMARY` on every voter every 2 s, which is 160,000 polls a second in that fleet.

## Members and forced failovers

| Option | Verdict |
|---|---|
| Keep the surveys, with a backoff | A forced failover must be found within about a second, and a test requires that. Each survey is still a handshake. |
| One subscription, and surveys only in an outage | It needs a definition of an outage, and the replaced voters of a forced failover may look healthy. |
| A subscription to a seed, and one to a replica of each region | Chosen. An outage then causes no work at all, and a forced failover arrives at once. It is three connections in place of one. |

The first reply of a subscription does not replace what a connected primary has said, because the node may have lost the store long ago. Later changes do. A node of release 0.4.0 is polled every second on the same connection.
Failing requests still cause a query on a new connection, but one in 2 s for all shards together.

## Elections

| Option | Verdict |
|---|---|
| Learn primaries from the subscription too | Rejected. That news passes through the store and a batch, and the watch on the winner takes one message. |
| Renew the watches rarely | Chosen: after 2 s with up to 4 shards in use, and about 3 minutes with 64. An election ends a watch at once, whatever its timeout. |

The short timeout was also the health check of the connection, and what made a client report an unreachable primary. A client now replaces a watch that has missed an election, or whose node is the primary
and leaves requests unanswered, for 3 s. What is lost: a watch on a voter that has lost power and come back stays dead until TCP's keepalive, 15 s, or the next election. If that voter wins it, the news comes
from the other voters, up to one heartbeat later. Its standby connection always had that gap.

## Backoff

The delay before a redial is an eighth of the downtime so far, from 250 ms to 2 s, with jitter. A voter needs longer than that to catch up, so it has its clients before it can win. Any election, and the return
of the voter's watch, end the other delays at once. A primary that others reach is still tried every 250 ms, because the voters act only on reports without a gap.
Standby streams no longer wake four times a second.

## Result

On a fake clock with 64 shards of five voters, an idle client sends fewer than 2.5 requests a second and opens no connection, where it sent 160. With every voter dead, the survivors get fewer than one connection a second from it, where they got one for each shard and region.
At the 0.26 to 0.41 ms that a poll took in the tester's run, 1,000 gateways would cost 0.5 to 0.8 core when idle. That is an extrapolation, and leaves out the kernel's keepalives.

The processor time itself is not measured at scale. `BenchmarkGatewayFleet` does that with real gateways, but its large runs gave no result: the first ones failed to start, which was taken for starvation and
was a bug of the dev cluster's staggered start, and the last one did starve.
One small run finished, with 50 real gateways and 6 shards on three busy cores. Each gateway sent the nodes 4.7 commands a second when idle, and 2.0 with every voter dead and requests failing on all shards.
The nodes' processor time was within the noise: 0.71 core against 0.72 without gateways, and 0.40 against 0.43 in the outage.

The scenario of [the bound on connections](gateway-connections.md) was repeated with the subscriptions: 40 gateways of 80 clients against `max_connections: 800` had no failed request and no change of primary, in one run.
