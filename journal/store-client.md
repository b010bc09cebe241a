# Keeping etcd off the failover's critical path

## Problem

A failover needs two compare-and-swaps. When a zone dies it can take etcd's leader along, and the target for the client's write
gap is then 2 s. A follower forwards a proposal to the leader it knows and never re-sends it, and etcd's multi-endpoint client
keeps using a paused member.

## Design

`topology.Store` has one gRPC connection per member, reconnected eagerly, and hedges: a swap of the shard record starts a new
attempt on the next member every 60 ms while the earlier ones go on. Every write is guarded by `mod_revision` or is harmless to
repeat, and returns the current record, so an attempt that loses to its own twin still reports success. Other requests hedge
after 300 ms, so that a slow store does not get several times its load.

## Measurements

`BenchmarkZoneLossWithStoreLeader`: silent loss of the zone with the primary and etcd's leader; the gap is the slowest payment of
the Go client. Small dev cluster, a few hundred payments/s, 8 cores of a shared and busy AMD EPYC machine, 12 losses a row.

| variant | median | worst |
|---|---|---|
| Election timeout 1 s (etcd's default) | 1,393 ms | 1,837 ms |
| 400 ms (chosen), two runs | 575, 582 ms | 761, 708 ms |
| 250 ms | 409 ms | 790 ms |
| 400 ms, one attempt per swap, retried by the protocol | 863 ms | 2,489 ms |

By itself, the shorter timeout gains 0.8 s at the median. Hedging gains 0.3 s at the median and removes a tail: 3 of 12 unhedged
losses took 1.9 s or more. 250 ms is quicker at the median, but its worst case was no better, and a 200 ms stall would come close to
an election. The cost of a short timeout showed when other work stalled the machine (load average above 1,000): the store then
answered nothing for seconds. Commits do not depend on it, and the admin client now retries status 503 for 15 s, where it first
gave up after one round of controllers.

## What 1,856 nodes watch

Not measured against alternatives, only counted. Watching every shard's record and tree would send each re-parent and ack set
change to the whole fleet. `routes/` repeats only the primary and the members, written in the same transaction and only if the value
changed, so a failover costs one event per watcher. A watch that loses its member resumes at its revision; reading the routes again
would move about 450 KB to each of 600 nodes just when 21 failovers need the store.

## The first real fleet did not come up

On 33 machines with 2-core controllers, the first bootstrap of 64 shards had not returned after 47 s, etcd had elected 9 leaders, and a
poll of the fleet averaged 2.2 s. The simulated fleet had shown none of this: its nodes share one store client and answer in memory. The
cost was packets, not requests. These changes were made together, under time pressure, so their gains are not known separately:

| source | before | after |
|---|---|---|
| Probes of quiet watches | 2 a second from every node | The interval grows with the shard count: 8 s at 64 |
| gRPC's dynamic window | A ping and its reply for each small message | Static windows at both ends |
| The leader's polls | 1,856 a second | 600 a second |
| Unavailable replicas | One transaction for each shard, each sent to every node, and more of them as polls timed out | One transaction a round |
| Members in `routes/` | JSON | Compressed |

Afterwards bootstrap took 8.6 and 11.5 s, etcd kept its first leader, a controller used 0.25 core, and the loss of a zone with etcd's leader
replaced 21 or 22 primaries with a worst client gap of 1.16 s. Before that run, a cold start on one overloaded machine had shown that nodes
waiting for the store retried about 13 times a second each; boot requests now go one at a time and back off to 5 s.

The price is that a node whose etcd member falls silent may hold old routes and an old plan for 10 s in such a fleet. Failover does not wait
for a watch, because a swap returns the current record. What remains slow is a drain (17 s): it sends 64 changes to each of 1,856 nodes.

## Store identity

A rebuilt store can reach the revisions of the lost one, so a swap compares the identity as well as the revision. The identity is per
shard, which lets one shard be forced over while the others keep theirs, and it starts with etcd's cluster ID, so a snapshot restored
under a new token is refused without anyone having to remember to change it.

## A member with an empty disk

Starting it from the static member list would bring back an identity that has forgotten its votes. It now asks the others first,
removes its old identity and joins as a new member. At first it took silence from all the others for a first start, so after a power
failure it came back under its old identity, with a vote. It now founds a store only once a majority, itself included, says on
the peer port that it is empty or has never seen this member.

A first start took 2 s, because etcd asks each peer whether it has run before and waits 1 s for one that listens but is itself still
asking. Starting founders 150 ms apart brought that to about 0.3 s in the dev cluster's logs.
