# A failover soon after another took 300 ms

`TestRepeatedStalls` failed now and then in CI, with a gap of 311 ms. A developer, which is a model, derived the cause from that figure and showed it in the simulator.

- **Cause:** A primary states the long timeout while no follower has been healthy for 2 s, and a new primary began with no such record. One stall of the
  host around an election penalizes every voter for 1 s, and a failure in that second took 300 ms to detect.
- **Fix:** Each voter reports whether it was healthy within the last 2 s, so the record survives a change of primary.
- **Test:** `TestStallOfAllVotersDuringElectionDelaysNoLaterFailover`.
- **Cost:** None measured.
