# A rule that survives any region

## Problem

With `majority` and voters 2+2+1 in three regions, losing the second region shrank the ack set to 2+1. Writes then committed in the home region alone, and its loss stranded them.
`cross_region` keeps the data, but needs an operator to fail over. Between regions every timeout was 300 ms: on real processes 16 ms apart, the loss of the primary's region stopped writes for 348 ms.

## The invariant

For each region, the members outside it must elect and commit. With a majority rule that is the same as: every region has less than half of the ack set (A7).
The product checks that count. The simulator checks the long form with its own statements of the rule and of F4.

| option | result |
|---|---|
| Never change the ack set | Safe, but a replaced or drained voter must leave. With one dead voter in 2+2+1, the loss of another region stops writes. |
| Only remove failed members, where A7 allows it | No single removal from 2+2+1 is allowed, so that is the same. A replacement passes through 2+3+1, which is not allowed either. |
| **Let `Choose` leave working voters out** | One dead or drained voter gives 1+1+1, which survives any region. A surplus voter waits outside until the old one leaves. Writes have two copies meanwhile. |

Every voter is then optional, so `Choose` examines 16 sets for five voters and 256 for nine. A primary therefore keeps the result until its view changes.

`IsViable` had two meanings: that a set may be the ack set, and that some working voters could commit. They differ under this rule, since three survivors in two regions commit only beside dead members. The first is now `IsPermitted`.

## Timeouts

The fastest commit of the epoch, which the other rules use, measures only the nearest region. When that is lost the next one takes over, and a timeout of four near round trips could depose a working primary.
So the primary pings every distant member, and states four times the longest smoothed round trip. The delay between ranks of successors, 6 ms, is shorter than the link, so it follows that timeout too.
The same fault test then gave 126 ms. [Performance](../docs/performance.md#regions) has the figures from an idle machine. The two changes were not measured apart.

## The return to `primary_region`

The primary decides, as one more reason to step down. A controller could balance the fleet better, but is not simulated and may be in the lost region. Each shard waits a further 0 to 5 s, so that it sees where the earlier ones have landed.

A return is a switchover over the long link: half a round trip for the request, one for the votes and one for the first commit. At 16 ms, where a commit already takes over 20 ms, that makes some payments late. The aim was none, and is missed.

One return at 2,000 payments/s on a busy machine, from the nodes' logs, with the client in the third region:

| step | ms | of which the link |
|---|---|---|
| the client's request reaches the primary, which has just begun to hold requests | 8 | 8 |
| the writes in flight commit, the target is asked to run, and its vote request returns | 43 | 32 |
| the vote reaches the target | 11 | 8 |
| the epoch's first frame commits, with the resent payments | 22 | 16 |
| the reply | 8 | 8 |

The log times the three middle rows, and the others are the link's delay. The unluckiest payment thus waits about 92 ms, and 72 with disks and processors that take no time. A payment is late at 50 ms.
Asking the target without waiting for the writes in flight would leave 56 ms of link alone, and those writes in doubt. Also sending the old primary's vote with that request would leave 40 ms, to which disks and processors added 20 here.
That needs a vote for an epoch that the candidate has not yet chosen, and would still not reach the aim, so neither was built.

## What went wrong

- **A region's two voters fail a few milliseconds apart.** The ack set became 1+1+1 around the second, dead one. A voter that is unreachable now counts as lost once another of its region has failed.
- **The primary never returned** in 12 of about 2,000 seeds. On disks that take 10 ms every voter is unhealthy, and the target had to be healthy. It may now be unhealthy if no follower has been healthy for 2 s.
- **Two of three returns took 134 and 138 ms, and the third 56.** After an outage, UDP to a node is suspended, so the spare connection to it falls back to TCP. That is closed once datagrams pass again, which nobody noticed, and the election then dialed over the long link. A closed spare is now replaced.
- **Draining a region's only voter could never finish,** since it must stay a member. That would have made a rolling restart of 2+2+1 impossible. The drain is now complete once the others commit without it.
