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

**What remains.** The recovery cannot see a split of which no survivor has heard. Since [a tester showed that](bugs/abandoned-child-takes-slots.md), the fork waits until all but one of the source's nodes in each other region know the split. A recovery from that one node alone, with all nodes of the child down, is refused: it needs two such nodes, or a survivor's zone whose spare nodes all answer.
The second is weaker evidence, since a spare node may have been down from its assignment on. Without it, every loss of two zones in a cluster of one region would need the flag.
A region in which every copy was erased after the fork, and whose nodes have not read the routes since, looks empty. A fork that release 0.5.0 has already undone stays undone.

## Fencing a returning child

Refusals leave `--allow-unshared`, after which only the operator keeps the child from returning. This design would end that. It is not built.

1. The source's signed recovery lists its forks. A fork is *void* if a recovery of its source, of the child's first generation or a later one, does not list it.
2. A child's `lineage.Guard` asks the source's members as well as its own, before its first election after a start, and fences itself for a void fork. An isolated child is then like any old voter, which `--confirm-stopped` covers.
3. `NewForkView` drops void forks. Today the next recovery takes the child's report, and imposes it on a source that has served those slots since.
4. A slot map keeps the ids of void splits, which merge as the splits do, and a void split gives no slot.

The first three alone would turn the loss into an outage of the moved slots: the returning nodes' maps merge into all others, and send every request to the fenced child. What stands in the way:

- Step 4 reaches nodes, their cached routes, gateways and Go clients. Those of 0.5.0 never take a slot back, so they would need a restart.
- A map names a split by its child's number, and the next split reuses that of a forgotten one. Channels use those numbers too, so other shards may have ends with both children.
- Payments that the child exchanged with third shards before the loss have no source. Its id would have to stay, as a shard without slots that the repair can read.
- The simulator has one store for each shard, and cannot run this course. A wrong verdict of void would fence a healthy shard, so it must be able to.

## When the source lets go

My first plan was to keep the split unfinished until each region had the child. The command would then hang through a region's outage, and replacements of the child's dead nodes, which wait for the split, could never end that.
So the phase `done` keeps its meaning, and `Layout.Source` now outlasts it. That field already made the source keep its log and serve the child's nodes, and the cleanup waits for it too.

A region needs two current nodes, since a forced failover needs two. Demanding all of them would keep the log for one dead voter of five.

Keeping the log also narrows a third find. A child whose survivors had stopped before the fork needed `--allow-unshared`, because the source had purged the frames between, and that halved payments with a third shard.
Those survivors now hold up the fork, or find the frames in the source's log.

## The simulator

It has one store for each shard, and cannot lose them all with a region. At each step of a split that has forked, it instead plans the recovery that a controller without the store would make from the remote nodes, and fails if that cancels the split.
It does not run that plan. `TestRegionFailoverImposesForkThatOnlyLostNodesKnow` does, on processes.
