# A winner copied frames over the old primary's bad link

- **Found by:** a gray run of release 0.5.0, which a model [traced](../failover-timeouts.md#a-copy-over-the-bad-link).
- **Symptom:** With a capped or lossy link on the primary, writes stopped for 160 to 220 ms, where other such failovers took under 50.
- **Cause:** The old primary's vote was among the first that won, and its log is always the longest. The candidate copied the rest over that link, and gave up after 150 ms, although later votes would have won without those frames.
- **Fix:** The copy ends once the other votes win with a prefix of that log. The candidate keeps what it has copied, and takes from another voter what it still lacks of the prefix, so it never truncates twice.
  That needs one epoch and one configuration between the two ends, and no restarted voter among the logs. The result is then that of an election in which the old primary's vote was lost, and the candidate had received those frames earlier.
  The other design, a wait for more votes, would have cost every shard with only that quorum one more timeout.
- **Test:** `TestCandidateCopiesNoLogOverBadLinkOfOldPrimary`, which now also expects a write within 25 ms of the win, and `TestPrefixMustWinWithoutSource`.
- **Cost:** Uncommitted writes that only the old primary had are discarded more often, and their clients retry. A shard whose election needs the old primary's vote still copies over its link.
