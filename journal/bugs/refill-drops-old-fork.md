# A refill kept no record of writes that were replaced long ago

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A primary crashed with an uncommitted write, missed more than 32 epochs, and restarted with damaged storage. `inspect` did not list the write as discarded.
- **Cause:** The snapshot's GTID set had summarized the epochs around the fork. `MayContain` is true inside a summary, so `prepareInstallation` took the log for a prefix and deleted it.
  If the summary hid only the start of the suffix, the discard was too short.
- **Fix:** Where the two GTID sets leave the fork open, the node bisects its log by hash against the donors' logs, as a rejoin does against the leader's (F6), and saves the suffix as a final discard.
  A donor counts only if it holds the snapshot's end, and only its "conflict" excludes a frame. If one has purged the fork, the next is asked. The request is the one that backups use, so earlier releases answer it.
- **Wrong guess:** that calling `SaveDiscard` before the early return would do, which would have passed the expected failure. The installed log starts after the fork, so that discard becomes `.undecided`, and `inspect` still omits it.
  It would also hold the whole log in memory, since the proven common prefix can be empty.
- **Rejected:** keeping the log as errant. `inspect` would then list its last frame even if that was committed.
- **Test:** `TestRefillKeepsReplacedSuffixOfOldFork`, which now compares the listed frames, `TestRefillAsksNextDonorForPurgedFork`, `TestRefillDiscardsNothingWithoutProof`.
  On real processes, with 70 switchovers, the write is missing before the fix and listed after it.
- **Cost:** Only after more than 32 missed epochs: two requests without a fork, at most about 30 with one, and 4 s for each silent donor that comes first.
- **No fix possible:** If every reachable node has purged the frames too, no hash is left to compare. Each such frame is either committed or was never acknowledged, since no summary spans a recovery.
  The node logs their range and lists none, like a node that rejoins with its storage.

**Ending.** "No fix possible" was wrong: a GTID identifies a frame, so exact epochs decide without hashes. The [epoch table](../epoch-table.md) replaced the bisection against donors and its two tests.
