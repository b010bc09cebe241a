# A voter noticed the death of a new primary late

- **Found by:** `TestConfiguredFailureTimeoutIsTheSilenceBeforeFailover`, once in CI. The primary was killed 30 ms after its election, and writes stopped for 1.5 s.
- **Symptom:** One needed voter never streamed from that primary. It took another parent after 1 s, and suspected the primary only at its timeout.
- **Cause:** This is inferred from those times, since failed streams are not logged. The voter had lacked a working stream for over 1 s, so one failed request to the new leader started a search.
  That asked the former primary, which was silent. For that second the voter did not dial the leader, and so saw no refused connection.
- **Fix:** A voter's wait before a search starts again with each new leader.
- **Test:** `TestVoterThatOutwaitedItsLeaderRetriesTheNextOne`, which fails without the fix. The failure on real processes was not reproduced.
- **Cost:** A voter that cannot reach a new leader looks for another parent up to 1 s later, unless the leader has redirected it or a node has purged its next frame.

A tester (a model) later saw a voter still `connecting` 2.5 s after 12 of 19 failovers, and suspected this fix. Its script cuts that voter off from two of the three possible successors.
A rerun showed the state in 11 of 13 failovers before the fix and 7 of 13 after it, each time exactly when the voter was cut off from the new primary.
