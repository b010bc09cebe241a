# A region failover still canceled splits whose new shard later returned

- **Found by:** a tester, which is a model, on real processes, against the [first fix](region-failover-undoes-fork.md).
- **Symptom:** In two courses, the canceled shard elected on its return and executed an acknowledged payment again.
  1. One region failed over and imposed the fork. It was lost, and another region, whose nodes of the child were empty, canceled the split.
  2. The source's remote nodes were down during the whole split. The child's remote nodes were lost with the home region, so no survivor had heard of the split.
- **Cause:** An empty region proves only that the source's log has not forked, and not that no recovery has imposed the fork. And missing routes were taken for proof.
- **Fix:** The proof counts only if at most one region of the source is silent. A split forks only after the source's nodes in each other region have reported it, all but one.
- **Test:** `TestRecoveryWithoutStoreUndoesNoFork`, `TestForkNeedsCopyInEachRegion`. The first course is now refused, and the second does not fork.
- **Cost:** After the loss of two regions during a copy, the failover needs `--allow-unshared`. A split waits if two remote nodes of the source in one region, or its only one, are down from its start, or run release 0.5.0.
- **Second fix:** The one uninformed node could still be the only survivor. A recovery without the store is now refused unless some reachable node would know of any split (`TestRecoveryNoticesSplitOfWhichNoSurvivorHasHeard`). That costs `--allow-unshared` if few nodes survive, and spare nodes are down in each of their zones.
- **Not built:** [fencing the returning child](../split-copies.md#fencing-a-returning-child) by its source's signed recovery. That would end the whole kind, but nodes, gateways and clients would also have to take slots back.
- **Wrong guess:** I had listed the second course as too unlikely to pay for. It needed only two stopped relays and two lost spare hosts.
