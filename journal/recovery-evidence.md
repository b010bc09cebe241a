# What a recovery can prove

## "No acknowledged write is lost"

The first release said so whenever every voter answered with a log, also when every log was an old copy.

| option | result |
|---|---|
| Trust a directory whose identity file is the original | Rejected: a block-level snapshot keeps the inode. |
| Require that the running voters revoke the last known ack set | Rejected: without the store, a later and smaller ack set may be known only to the disks that were rolled back. |
| Require that the restarted voters are all in one zone | Chosen. Every rule puts each write in two zones, whatever the ack set, and a process that has caught up since it started holds all that it has acknowledged. |

The cost is that a recovery after a restore or a power loss needs `--accept-data-loss` although usually nothing is lost.

## Evidence across a fence

Fencing restarts a replica, which erases this evidence. The node kept its last `CurrentAt` in memory for that, but that proved nothing
once "since it started" meant the replica's start and not the process's. The controller kept the evidence for only one attempt, while the simulator kept it
for all, so no seed failed. A tester, which is a model, froze the voters' disks for 16 s. The fence outlasted its 10 s timeout, the next attempt saw three
restarted voters, and the shard stayed fenced until an operator consented to a loss.

| option | result |
|---|---|
| Refuse before fencing while a disk is stalled | Rejected: the stall can begin after the check. |
| The node also keeps the start time of its former replica | Rejected: the fence erases the membership and the children too. A later command would trust the logs, and miss a voter that the cluster file lacks. |
| The operation keeps each node's whole status from before its fence | Built first. With the tester's script, the recovery succeeded in 12.7 s, of which 12 s are the stall. A new operation or another leading controller had no such evidence, and the simulator did not run that code. |
| The node reports its former status in a field of its own | Chosen. The restart that is the fence passes it to the next replica, and no other restart does. That replica reports it until it boots, and only while its log is undamaged and no shorter. |

**The evidence alone is not enough for a later command.** It proves that a node holds what it has acknowledged, but not that the shard has stayed where it was.
A forced failover may have moved the voters to another region, while its fence reached the old voters and their answers were lost. If the store and that region then fail, the old voters are all
fenced, caught up and complete, and "no acknowledged write is lost" would be false. No fenced node can know whether the first command stored a record.

So evidence of another command's fence counts only if the usual proof holds with every node of the layout as a voter. Any write of a later history is then on a node that answers, and has caught up since its start.
The price is that a dead reader makes the second command ask for consent. The same operation, on any controller, needs only the voters: it finds its own record in the store, and refuses a store that is an old copy.
Nodes of release 0.4.0 report no evidence, and count as restarted.

`TestFenceEvidenceHidesNoRecoveryOntoOtherNodes` is that case, and catches the mutant `S3-foreign-fence`.

## A member of a replaced store

etcd derives its cluster and member IDs from the addresses and a token, and the token was the cluster's id. A third controller
with the old store therefore joined a new one, and the three members gave different answers to a linearizable read.

Founders now agree on a random token: each proposes one, and all adopt the lowest. It is part of each founder's member name,
where a late founder finds it. Having a late founder join as a new member instead would cost five seconds at most first starts,
since etcd refuses a change of members for that long.

Two things went wrong on the way. Closing an embedded member that has never had a quorum blocks, so it is stopped first. And a
controller with a new address first rejoined as a new member, during which `/readyz` succeeded through the other members; a test
then killed a second controller and stopped the store. It now updates its address in place, and readiness needs its own member.

## The list of lost writes

An old voter that kept running has applied the lost writes and keeps them as errant. One that restarted may not have applied
them, and truncates them as discarded. One that lagged has only a prefix. No single directory or source is complete, so
`inspect --shard` merges both sources from all members, and fails while one is missing.

## Rebuilding the store under elections among the voters

A shard with a working primary is no longer fenced: its record is copied from that primary. The command then says that no log
changes, and not that nothing is lost, because voters that were all rolled back can elect a primary by themselves.

The simulator found two faults in the first version within 400 seeds. It stored the primary's ack set while a change of it was
uncommitted. And it left the new store without marks, so if the primary died within a second, a restarted voter waited for ever
for a witness. The rebuild now waits for the change, and copies the primary's marks.

A node that was down must be told of the new store, and a lost store that returns must not take nodes back. "The store that most
voters have" fails when those voters die. Naming the replaced store in the layout failed in 4 of 2,000 seeds, where a node had
missed two rebuilds or had an old disk. A rebuilt store's identity now ends in a number above all that the nodes know.

With all survivors in one zone, a forced failover could have switched to a rule that commits in one zone. It was not built: every
later acknowledgement would mean less than documented, and the proof above depends on two zones. An empty node in another zone
gives the same way out, at the cost of one copy.
