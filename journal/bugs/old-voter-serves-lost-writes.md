# An old voter returned to the routes with lost writes

- **Found by:** the simulator's [seeds with a controller](../simulated-operations.md), in about 10 of the first 1,600.
- **Symptom:** After a forced failover, an old voter that reached a survivor before a controller reached it served reads of lost writes, and was back in the clients' routes. That lasted until it reached the new primary, or `max_staleness` had passed.
- **Cause:** A controller's fence restarts the replica, which then trusts its log only once a parent has matched it (D4). Adopting the origin from a voter's message restarts nothing. The node took the new store's identity, so it counted as fenced, but stayed readable and a donor.
- **Fix:** Adopting an origin forgets the verification, as a start does.
- **Test:** `TestOldVoterThatAdoptsOriginServesNoLostWrite`, and the mutant `D4-new-origin`. It was not shown on real processes.
- **Cost:** Such a voter serves no read until it has caught up, even if it has lost nothing.

## Two more ways into the routes

Seeds found both, and tests then showed them on real processes.

| case | cause | fix | tests, which fail without it |
|---|---|---|---|
| A node is added after the failover, while it still follows the old voters. | Only the members at the time of a recovery were kept out of the routes. | Every node that is added to a recovered shard is, until it reports the shard's store. The simulator's checker no longer exempts it. | `TestAddedNodeIsRoutedOnlyOnceFenced`, `TestAddedNodeServesNoLostWrite` |
| A fenced node restarts on a copy of its disk from before the fence (seed 780005568). | It served reads as soon as the old primary confirmed its log. Only voters looked for a later recovery, and only before an election. | A process serves no read until its store has answered, or no member knows a later generation. A record of a later generation stops its reads at any time. | `TestRolledBackFencedNodeServesNoLostWrite`, in the simulator and on real processes |

**Rejected.** Letting relays and readers fence themselves erases their marks, and stops their streams until a controller returns. Refusing reads changes nothing on disk.

**Wrong turn.** At first only the present primary was exempt from that check, so a deposed one stopped its reads and resumed them later. Seed 1400030481 failed D4 for that.
The check was also final, even if every survivor was silent. A tester (a model) started the node before its network, and read a lost key 10 s after the survivors had returned.
The node now goes on asking, and stops its reads at the first witness (`TestWitnessThatAnswersLateStopsReads`).

**Cost.** `add-node` takes up to 2 s longer on a shard that has ever been recovered. Without the store, a restarted replica serves reads after 1 s, or 3 s while a member is silent,
and not at all while one member claims a later generation.

**What remains.** A rolled-back node that reaches only the old voters cannot know of the failover, [as they cannot](isolated-old-voters.md). The controller, which does not reach it either, steers clients away after two polls.
