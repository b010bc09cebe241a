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

## Store identity

A rebuilt store can reach the revisions of the lost one, so a swap compares the identity as well as the revision. The identity is per
shard, which lets one shard be forced over while the others keep theirs, and it starts with etcd's cluster ID, so a snapshot restored
under a new token is refused without anyone having to remember to change it.

## A member with an empty disk

Starting it from the static member list would bring back an identity that has forgotten its votes. It now asks the others first,
removes its old identity and joins as a new member. If it is wiped while all the others are down it cannot tell that from a first
start; the runbook says to replace one controller at a time.

A first start took 2 s, because etcd asks each peer whether it has run before and waits 1 s for one that listens but is itself still
asking. Starting founders 150 ms apart brought that to about 0.3 s in the dev cluster's logs.
