# A winner kept lost members and committed nothing

A reviewer found this in the journal, and a tester showed it on real processes. Both are models.

- **Cause:** A winner kept the lost primary whenever the ready voters could not commit without it, even if all voters together could not commit with it.
- **Fix:** The lost primary also leaves if that lets the voters commit once those that are rebuilding are ready.
- **Test:** `TestWinnerDropsLostPrimaryIfOnlyRebuildingVoterCanCommit`.
- **Cost:** None.
