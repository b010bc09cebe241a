# What status may claim

A controller that was cut off said "writes are refused" for every shard while all payments committed. An operator could have forced a failover on
that. The same mistake, silence shown as a fact, made a paused reader vanish from the largest lag, and a half-finished drain read "drained".

## When an outage is known

None of these options was timed; they were judged against partitions.

| option | why not |
|---|---|
| Say "unknown" whenever the primary does not answer | Three killed voters are a certain outage, and should page as one. |
| Trust a controller that has the store's quorum | A majority of controllers can be cut off from a majority of voters. |
| Trust a reachable primary that says it is blocked | With its zone isolated, the other three voters have elected a successor. |
| **Ask the quorum predicate** whether the voters that may still work could commit or win | Chosen. It needs no new rule or timer. |

A voter is out of that set if it answers without a stream, or if its host refuses the connection. A firewall refuses too, so refusals count only
while some node of the shard answers. A firewall that rejects only the voters still yields a false "refused".
Voters that lose power are silent, and so give "unknown". That is all that a controller knows, so its alert is critical too.
`shard_writable` stays 0 in that state: removing the series would have silenced the previous alert rules.

## Lost events

Nodes keep events in memory. Syncing them would put a disk write into a failover, and a lost disk would still lose them. The GTID set already lists
the epochs, so the leader compares it with the events that it has collected, one round later, and marks the difference. It stores how far it has come,
or each new leader would mark everything again.

## Rolling restarts

Requiring a healthy cluster blocked the restarts that repair one. The drain already decides whether a shard can spare a host, so that check went.
What it also did, unintentionally, was stop a rollout whose earlier nodes crashed later. That is now explicit: every process that answered at the start must still answer.
