# Controllers that stood by erased a split's new shard after its fork

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** A split was canceled under the standby controllers, and the home group took over again. A later split took the same number and forked. About a second later, all its nodes erased their data, with acknowledged payments.
- **Cause:** Three checks were missing. The standby group's leader used spare nodes although it was not in charge. Its store's canceled child released any node with that shard's number, and a layout without members never looks outdated.
  The node's word that it had no fork came from a poll that one silent spare node had delayed by seconds.
- **Fix:** Only the group in charge sends requests to spare nodes. An assignment names its split, and only that split's cancellation releases it. The node itself refuses the release once it has the fork.
- **Same cause:** The nodes of a new split first read the home group's store, and booted from the canceled child in it. The split was then canceled as if a recovery had fenced them. The assignment now names the group too.
- **Test:** `TestCanceledSplitReleasesNoNodeOfLaterSplit`, `TestSplitIgnoresCanceledSplitInStoreOfOtherGroup`.
- **Cost:** If a recovery cancels a lost split without reaching any of its nodes, those stay `unusable` until their directories are emptied. So do the nodes of a canceled split under controllers that were rolled back to 0.5.0.
