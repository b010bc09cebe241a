# Keeping the moved slots safe around a fork

**Problem.** Testers, which are models, lost the moved slots in two ways: a region failover [undid a fork](bugs/region-failover-undoes-fork.md), and a split [removed their remote copy](bugs/split-drops-remote-copy.md).
The rules are now [H6 and H9](../docs/protocol.md#splits). The author was a model. Only the chosen options were built, so the others have reasons and no numbers.

## A split that the store has lost

The survivors see the same whether the lost region has forked or not. They need the slots, a copy for the child, and a way to know that neither is needed.

| option | verdict |
|---|---|
| Keep canceling, and fence the canceled child when it returns | Nodes, gateways and Go clients only merge slot maps, so each would need a way to take slots back. Old gateways have none. |
| Always impose | A copy can take hours. A region that is lost meanwhile would leave the slots with a child that has no data. |
| Announce the fork to all nodes of the source, and wait for their answers | One survivor without the announcement then proves that there was no fork. But one dead reader stops every split, and it adds a round of durable writes. |
| Store the slots in each spare node's assignment | The source's survivors would not know them if the spare nodes are down. The routes reach both sides, and nodes already save them. |
| **Put the split into the routes, and take the copy itself as the evidence** | H9 forbids a fork until each region has a copy. A region whose nodes are all empty thus proves that there was none, and any copy is enough to impose one. |

A split that had only copied may therefore be finished by a failover. That loses nothing: the child takes the frames that it lacks from the source (H8).
If no copy is reachable and no region is provably empty, the command is refused. `--allow-unshared` overrides that, and says which disks must be emptied.

**What remains.** The recovery cannot see a split of which no survivor has heard. Since [a tester showed that](bugs/abandoned-child-takes-slots.md), the fork waits until all but one of the source's nodes in each other region know the split. A recovery from that one node alone, with all nodes of the child down, still misses it.
A region in which every copy was erased after the fork, and whose nodes have not read the routes since, looks empty. A fork that release 0.5.0 has already undone stays undone.

## When the source lets go

My first plan was to keep the split unfinished until each region had the child. The command would then hang through a region's outage, and replacements of the child's dead nodes, which wait for the split, could never end that.
So the phase `done` keeps its meaning, and `Layout.Source` now outlasts it. That field already made the source keep its log and serve the child's nodes, and the cleanup waits for it too.

A region needs two current nodes, since a forced failover needs two. Demanding all of them would keep the log for one dead voter of five.

Keeping the log also narrows a third find. A child whose survivors had stopped before the fork needed `--allow-unshared`, because the source had purged the frames between, and that halved payments with a third shard.
Those survivors now hold up the fork, or find the frames in the source's log.

## The simulator

It has one store for each shard, and cannot lose them all with a region. At each step of a split that has forked, it instead plans the recovery that a controller without the store would make from the remote nodes, and fails if that cancels the split.
It does not run that plan. `TestRegionFailoverImposesForkThatOnlyLostNodesKnow` does, on processes.
