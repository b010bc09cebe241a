# A replacement never ended after a forced failover

- **Found by:** the simulator, in seeds 780 and 981 of the new `TestReplacementRecoverySeeds`.
- **Symptom:** A forced failover demoted the voter that a spare node was replacing, and that voter returned. The replacement stayed in `copying`, which also refuses every split of the shard.
- **Cause:** The return of the old node withdraws the spare. The shard now needed the spare as a voter, so that was refused in each round. With one more voter it would have succeeded, and cost the shard a voter.
- **Fix:** Once the old node is no voter, the replacement ends, and the spare stays one.
- **Wrong guess:** that this could wait for the old node's return. An absent old voter is kept for its lost writes, which also withdrew the spare. In seed 1119 that drained one of the three surviving voters, for ever.
- **Test:** `TestSpareStaysVoterIfOldVoterIsDemoted`.
- **Cost:** The shard keeps one more member.
- **Oracle:** Seed 734 demanded that a spare hold a sequence that the forced failover had lost. The check now uses the last frame of that history that is left.
