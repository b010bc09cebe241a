# A demoted voter with an uncommitted suffix never rejoined

- **Found by:** the simulator's [seeds with a controller](../simulated-operations.md), in 1 of 4,800.
- **Symptom:** A primary died with uncommitted frames, and was made a reader. It returned after so many epochs that the GTID sets hid its fork point, and stayed `connecting`.
- **Cause:** Its own log still named it as a member, so it bisected with requests for uncommitted frames. The leader's transport refuses those to a reader. The simulator had no authorization until then.
- **Fix:** It makes such requests only if the plan makes it a voter, or the leader has announced itself to it.
- **Test:** `TestDemotedVoterFindsForkPointInSummary`, and the mutant `F6-former-voter`. It was not shown on real processes.
- **Cost:** None.

## Without the store

A tester (a model) showed that the node still waited while the store was down.

- **Cause:** Its saved plan named it a voter, which the first fix took for the leader's permission.
- **Fix:** Only the leader's word counts: it has announced itself, or has reported the conflict on a stream that only a voter may open.
- **Test:** `TestDemotedVoterWithOldForkRejoinsWithoutStore`, which fails without the fix.
- **Cost:** None.
