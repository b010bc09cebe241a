# A recovery of an old store missed a later generation

- **Found by:** a developer (a model), in seed 2200009291 of `TestOperationSeeds`.
- **Symptom:** A forced failover continues on voter3 and the added voter7, while the old voters stay unfenced. The store is then restored from before both changes, and voter3 loses its disk
  and catches up with the old voters. `recover-store` continued from those, and reported that no acknowledged write is lost. That dropped the writes of the forced failover's generation.
  On real processes the command warned of the loss, but dropped that generation although the node that held it answered.
- **Cause:** The proof that nothing is lost asks the voters of the layout, and ignored which generation they had caught up with. It had three effects:
  - A reader knew of the forced failover, but `assessLoss` reported a missed generation only beside another risk.
  - A node of the later generation that had just restarted was no candidate for the source, because the old voters seemed to hold every write. So it was dropped even when it answered.
  - The report could say that the other voters cannot elect a primary, by the membership of the wrong generation.
- **Fix:** If any node knows of a generation after the source's, the recovery needs consent, names that generation as lost, and warns to keep clients away. A promise alone counts, and so does a node that only the cluster file lists.
  The one exception is an unfinished recovery in a current store, whose layout has all of that generation's voters. A voter whose log is of an earlier generation than another's proves nothing.
- **Wrong guess:** That the store had to learn of voter7. The evidence was already in the reports, and the new epoch was even chosen above it.
- **Tests:** `TestRecoveryOfOldStoreKeepsLaterGenerationOfAddedVoter` on real processes, the seed in `TestFixedOperationSeeds`, and in package `planner`
  `TestRecoveryOfOldStoreReportsLossOfLaterGeneration` and `TestRecoveryOfOldStoreContinuesFromRestartedNodeOfLaterGeneration`. All fail without the fix.
- **New seeds:** Of the 30,000 from 2330000000, two fail, and both also without the fix: 2330012450 and 2330014557.
- **Cost:** If the store is lost again before a recovery has a primary, the next one needs `--accept-data-loss`.
- **Limit:** If neither the store nor any node that answers knows of the forced failover, nothing can reveal it. That is the case of [isolated old voters](isolated-old-voters.md).
