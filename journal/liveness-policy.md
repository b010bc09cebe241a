# A smaller liveness policy

## Problem

Three false alarms raised the election timeout for a minute, so the next real failure cost up to 490 ms. Four places in the node chose a successor, and one of them
ignored its lag. A primary with a full disk or slow reads stayed. The election through the store doubled every fix.
This entry replaces the decisions on timeouts and handovers in [failure-detection.md](failure-detection.md), [failover-gap.md](failover-gap.md) and [client-health.md](client-health.md).

## Deleting the election through the store

A stopped shard of format version 1 needed every member to set its origin. A revoking set was proposed instead. But under that version's rules the primary alone revokes,
so one node upgraded by mistake would make the record unreadable for a running shard. The origin now waits for voters that would win the first election.

`election/origin_test.go` explores the old protocol while its voters restart on this build at any step. No commit is lost in 1.2 million states with three voters and
three epochs, or in 14 million with four and two (`majority`; the other two rules pass too). It rejects three mutants. It does not model rolled-back disks.

Several scenarios had expected no `epoch_allocated` event, which the voters' election never reports. Made effective, one showed that under `all` one bad link causes a handover.

## Options

| question | chosen | rejected |
|---|---|---|
| Progress on slow links | At least four times the epoch's fastest commit. A minimum cannot be raised by a stall. | A fixed timeout alone keeps electing on links of 25 to 100 ms (a mutant). |
| The measure of health | The same probe on every voter, without queueing. | The clients' raw latency: an overloaded primary always looks worse than idle voters. |
| Machine load | Lateness of ticks, against the best voter's. | `/proc/stat`, which misses quotas and affinity. Not built. |
| Votes in advance | Pre-votes leave one heartbeat early. | Saving a higher promise early. A disk image with it would hide later acknowledgements from the witnesses. Not built. |
| Resending early | Clients move to a candidate, and return after 100 ms unless it wins. | Announcing it as the primary. A failed candidate's higher epoch would hold them for good. |
| Late votes | Their members stay. | Waiting 10 ms, which started epochs with two members under jitter. |

## What went wrong first

| guess | evidence | correction |
|---|---|---|
| A rise in processor time identifies overload. | A new primary had no usual load, so 400 ms fsyncs took 4.3 s to hand over. | The log is never excused: 0.32 s. The average starts with a short window. |
| Pings show a lossy link. | At 10% loss on separate machines the primary stayed for 4 s, with waits of 1.5 s. It was also new, so the cause is inferred. | The wait for commits counts while throughput has fallen. |
| A slow sample should count for as long again. | One fsync of 29 ms caused a handover, in about one seed of 6,000. | It counts only while it lasts. |
| The latest ping predicts a successor. | On equally slow links, one lucky ping caused a handover every few seconds. | Voters report their recent peak. |
| A slow primary should drain first. | It held requests for 15 to 30 ms before its successor had won. With a lossy link the gap was 227 ms. | It asks at once, and requests a failover half a timeout later. |
| Guarding the step-down protects a burst. | `valkey-cli --pipe` of 5 million `SET`s on 3 cores deposed the primary by silence in 3 of 3 runs, and over 93% failed. | A bulk load selects 300 ms: 0 of 3 (the third was cut off after 50 s). A silent failure then costs 300 ms. |
| An election always costs less than its stall. | 116 nodes on a starved machine had 190 failovers in 76 s. | Without a healthy follower the timeout is 300 ms. |

## Results

Each figure is one short run on separate, shared machines, with few faults of each kind. The changes were measured together, and with other work.
Deadlines, early pre-votes and early resending were not measured one by one. By counting trips they should save about 2, 1 and 3 ms.

| run | 7024824 | this policy |
|---|---|---|
| Production, late (07e7c43) | 7.2% | 0.33% |
| Its gaps at a partition; a pause; a power loss | 207-378; 54-68; 380-400 ms | 35-38; 42-45; 148 ms |
| Its gaps at a kill; a switchover | 77; 24-26 ms | 35-50; 37-53 ms |
| Gray, late (feef958) | 0.14-0.30%, on other machines | 0.11% |

These miss the targets of 30 ms, 15 ms for a kill, 10 ms for a switchover, and 0.05%:

- With four shards on a machine, a campaign and the first commit each take 5 to 15 ms, against a floor of 3. The slower switchovers are unexplained.
- A kill is no faster than a pause, since the kernel closes the sockets last.
- A capped link caused two thirds of the gray run's late payments. Pings and the request to take over wait in its queue. Voters could judge by the delay of
  heartbeats instead, but large requests would then depose the primary.
