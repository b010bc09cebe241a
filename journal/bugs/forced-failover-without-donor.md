# A restart during a rebuild stopped a shard after a forced failover

A tester, which is a model, found this and traced it to `CanDonate`.

- **How it showed:** The new primary needs a voter of the lost branch, and restarts while that voter fetches its snapshot. The shard never elects again.
- **Cause:** Only the process that had won an election knew that its log was chosen. Its successor needed the errant voter's vote, and that voter needed a donor.
- **Fix:** The right to donate follows from durable state. A voter without a primary donates if it is the origin's source, or has the most advanced log and a frame of the new generation.
- **Wrong turn:** The first version required that frame. A power loss can remove it after the other voter has become errant.
- **Test:** `TestRecoveredShardSurvivesRestartDuringRebuild`, and the mutant `T6-no-survivor`.
- **Cost:** None.
