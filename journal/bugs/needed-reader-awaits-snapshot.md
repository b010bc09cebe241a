# A node that an election needs waited for its relay's snapshot

- **Found by:** seed 812402401 of `TestSeeds`. It was not shown on real processes.
- **Symptom:** Writes did not resume within 30 s (P4). A node that the plan had made a reader again was still in the ack set, and waited for its region's relay to fetch a snapshot.
- **Cause:** `awaitsRegionSnapshot` went by the planned role, and ignored `tree.isVoter`.
- **Fix:** A member waits for nobody. The two earlier changes of this condition that caused rebuild loops both added a wait, and this one removes one.
- **Test:** `TestNeededVoterAwaitsNoSnapshotOfRelay` scripts the case, since a new fault has changed the schedule of that seed. It fails without the fix.
- **Cost:** A demoted voter that is beyond every retained log, and whose own log still names it, may fetch its own snapshot over the long link.
