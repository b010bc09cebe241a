# Moving a shard to another region

## Problem

A move took `set-role`, a `switchover` for each shard and `set-role` again, with the nodes chosen by hand. `move-region` runs those as the stages of one operation.
The step records the voters that it has chosen, because the count to aim for changes as the move proceeds. Every state in between is an ordinary ack set, so an interrupted move needs no repair.

## The order of the stages

Five voters and five distant nodes, 70 ms apart, at 2,000 payments/s through a gateway without link delay. One move in each direction, on three busy cores.

| order | gap at the switchover | why |
|---|---|---|
| Promote, switch over, demote | 375 and 315 ms | With 5+5 voters the new primary's first commit needs the old region. |
| **Promote, demote the followers, switch over, demote the old primary** | 133 and 91 ms | With 5+1 the new region elects and commits alone. Only the request to run crosses the link. |

In the second order a failover in the middle also goes to the new region. [Performance](../docs/performance.md#regions) has the figures from an idle machine.

In the first order the demoted voters received nothing for 1.2 s: they took themselves for voters for a second after the new primary's announcement, and were refused as such. The second order demotes them before it, and their lag stayed under 300 ms.

## Promoting in two stages

A node receives nothing for some round trips while it becomes a voter. With `max_region_lag: 250ms` and all five promoted at once, replies stopped for 305 to 363 ms, and often again for about 200.
One relay is now promoted after the others. The longest gap before the switchover was then 76 to 115 ms, on a busier machine.

## A client that stays behind

It waited 372 to 395 ms, which is about five and a half round trips. Towards the client the same switchover took 19 to 89 ms, so the election was not the cause.
A client keeps a connection to every voter, but listed the voters only every 30 s, or after an unknown one had won. So TCP, TLS and `HELLO`, three round trips, followed the election. It also heard of the winner only through the old voters.

| option | result |
|---|---|
| Connect to every relay and reader too | Doubles the connections of every client for a rare event. |
| List the voters more often | A promotion precedes the switchover by about a second, so every client would poll every shard several times a second. |
| Add the voters to the reply of `CASCADE.WAITPRIMARY` | Earlier clients take a fourth field for a candidate. |
| **Send `CASCADE.ROUTE` behind each wait, and end a wait when the voters differ from that connection's last list** | No reply changes, and other clients are not woken. A node of 0.4.0 reports the change within 2 s. |

Streams open their standby connections at that moment, not at their next poll, and so does a primary that will forward. The changes were not measured apart.
Two round trips remain: the request to run, the candidate's notice to the client, the resent payment and its reply each cross the link once.
In three alternating runs at 5,000 payments/s the gap fell from 403, 387 and 384 ms to 176, 153 and 156.
The old primary could name its target to the clients, which would save one of them. That was not built.
