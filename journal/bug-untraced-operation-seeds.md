# Three seeds with forced failovers violate a check

- **Found by:** new seeds of `TestOperationSeeds`. None was shown on real processes.
- **Symptom:** In 780005568 and 780001176, a node in the routes serves a frame that a forced failover has lost (P3). The second follows a `recover-store` on a restored store.
  In 780001870, a forced failover continues from a voter that reports no transactions, and the checker expects a frame that a survivor held (E7).
- **Still open.** The causes were not traced, and may be in the checker. No fix was tried.
- **Test:** `TestOperationSeedsWithUntracedViolations`, an expected failure with the last two seeds. The first replays at commit 038c459.
