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
