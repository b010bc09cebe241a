# Spare hosts and automatic replacement

**Problem.** A dead machine waited for a person. Meanwhile its shards tolerated one failure instead of two, and if it was the third zone's only voter, no zone's loss.

## What a spare host runs

Controllers must not hold the authority's key, and a spare must be able to serve a shard that a later split creates.

| option | verdict |
|---|---|
| One waiting process for each shard, named `sN-HOST` | Rejected. 256 processes and certificates on a machine that can hold four replicas, and none for shard 257. |
| An agent that starts nodes | Rejected. It needs the same certificates in advance, or an intermediate authority, and is a second process supervisor beside systemd and `cascade dev`. |
| **`replica_count` nodes that name no shard** | Chosen. A certificate never named a shard, so nothing changes in authorization. The memory is divided by the real capacity. |

A waiting node could watch the routes for its id. A push from the controller was chosen instead: the controller has to poll it anyway, the store needs no grant for non-members,
and erasing must be an explicit decision. A node that erased its data because the routes named another shard would do so after the restore of an old store too, on several voters at once.
So a release needs a positive record, `Layout.Withdrawn`, and names the assignment that it ends.

## Where the state lives

The first design submitted a `replace_node` operation, with a document for each replacement. Canceling would have been a second operation, each conflict with an operator's a special case
of "the later one wins", and the simulator would have run none of that glue. `Layout.Replacements` makes each step one compare-and-swap that a pure function proposes.
The only state across shards is which spares are taken, and one guard key serializes those claims.

The time since a node's last contact is not stored. Followers track it too, so a change of leader costs nothing, and a restart of every controller only delays.

## What the simulator found

The first version counted a node as alive while any member listed it among its children. 5 of the first 274 seeds never replaced a lost voter: a stream to a machine without power stays open,
and one to a paused process would stay so for ever. `Status.HeardChildren` lists only the children whose clock sample is recent. The mutant `replacement-open-stream` restores the mistake.

A zone's outage must restart the timer, and not only suspend the policy: its spare host may boot before its voter, which has by then been away for longer than `replace_after`.
