# A node that an election needs waits for its relay's snapshot

- **Found by:** seed 812402401 of `TestSeeds`. It was not shown on real processes.
- **Symptom:** Writes do not resume within 30 s (P4), because a former reader whose vote is needed waits for its region's relay to fetch a snapshot.
- **Cause:** `awaitsRegionSnapshot` ignores `tree.isVoter`.
- **Still open.** Excluding voters there makes the seed pass. That was not tested further, and two earlier changes of this condition caused rare rebuild loops.
- **Test:** `TestNeededVoterAwaitsNoSnapshotOfRelay`, an expected failure.
