# One process for each member

**Problem.** A tester (a model) lost 100 of 300 acknowledged payments on real processes. A block-level clone of a paused voter started at another address, inherited the voter's name
with the store's answer alone, and acknowledged in it. The original resumed behind a partition and voted in the same name. The simulator had never run two processes of one node.

**Decision.** A voter subscribes to a leader, pre-votes and introduces itself only after a control message has reached it (D3). Those go to the node's address, as vote requests do,
so whoever acknowledges is also the one who votes. A voter without such a message sends one without an origin every 50 ms, which every release answers.

| option | verdict |
|---|---|
| The leader counts inherited names only from the process that answers at the address | It passed the tester's script. But a node without an origin keeps its incarnation through a start, so its clone has the same name, and the leader cannot tell the two apart (`TestCloneWithIncarnationOfOriginalAcknowledgesNothing`). The clone's pre-votes would also still replace the original's. |
| Only inheritance needs the address | The same two gaps. It also failed `TestLateMarkStoreIsAskedBeforeElection`, and adds nothing once the process cannot use what it inherits. |
| The process itself stays out | Built. It needs no new message, and deletes the leader's queries for new followers. It does not restrain a clone that runs 0.4.0. |

**Evidence.** Random seeds now run up to three clones, each with the links of a random node. The checker counts no clone's disk as a holder. On the old code, 12 of 2,000 seeds failed a safety check.
One was the loss. The other eleven were a second bug: the leader recorded a mark for the clone, which then disproved the original's intact disk (`TestCloneCostsOriginalNoVote`).
The mutant `D3-clone-counts` fails within the first seeds.

**Cost.** One round trip at a voter's start. A voter that can dial but cannot be dialled no longer acknowledges. It never could vote.

**A test that was wrong.** The new timing failed `TestRolledBackVoterElectsNoLogThatReplicaExceeds` with its seed 8, and the old code fails it with seed 15. It kept writing until the primary's power loss,
so the last commit could be one that no replica had. It now waits until they have the write, and its three mutants still fail.

## A disk on another machine

A different `/etc/machine-id` used to erase the incarnation, so voters that moved with their disks needed a forced failover. That check guarded against clones, but only some:
a cloned machine keeps its id, and a container has none.

**First attempt, which opened a loss.** Such a start counted as a restart of the machine, which the marks check. If an operator gave the address to a copy while the original ran behind a partition, both counted.
We listed that as having no fix, by the argument below. The argument holds only for a copy that looks like a restart, and a different machine id is a difference.
`TestCopyAtAddressOfRunningVoterElectsNobody` shows the loss on that design: its mutant breaks durability 0.3 s into the first seed.

| option | verdict |
|---|---|
| Always require a confirmation | Safe, but a shard whose machines are all replaced, as by a move of its volumes, would wait for one on each voter. |
| A moved disk counts only if the other voters would win without it | Safe beside one running original, but refuses the case in which disks are moved: three of five machines are lost, and one disk is saved. |
| A moved disk counts only in a unanimous election and commit | Safe, but a second kind of quorum in votes, commits, read leases and step-downs. Not built. |
| A disk that was stopped cleanly counts | The original can be started again after the snapshot. Not built. |
| No inheritance, unless confirmed or all members have moved (D12) | Built. One or two moved voters return through the primary, as any new incarnation does, and need nobody. |

**The case of all members.** One original could still run, learn of the new primary from the store, and acknowledge in the name for which its copy votes. A first fix let the leader refuse each incarnation that a report had shown to be replaced.
That knowledge died with the leader's process, so it was no invariant. Now a voter follows an epoch's leader only after a control message has reached it in that epoch. Vote requests and heartbeats are such messages, so a failover waits for nothing more.
All members have restarted, so every epoch is new, and no original acknowledges in one.

**Limit.** An operator gives the address to a copy with the same machine id while the original runs. Let P, Q and the original be cut off from R, S and the copy, and from every mark store that the copy reaches.
The second side is then bit for bit that of a run in which P and Q are dead and the third machine has restarted, where an election is promised. The first side is that of a run in which R and S are dead, where
commits are promised. So any rule loses a write in this run, or blocks one of the other two. Likewise, copies of all voters that are cut off from all originals cannot tell whether those run.

Once a leader hears both processes, it asks which has the address and refuses the other. That one stays out until a message reaches it again.
