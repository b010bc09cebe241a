# A refill under load fetches two snapshots

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A voter restarted with a damaged manifest, and its snapshot outlasted `log_retention`. It needed two snapshots and 30 s. Release 8207e64 needs one and 16 s.
- **Cause:** The refill that [keeps a damaged voter's vote](damage-at-start.md) deleted the spooled log in `InstallStagedStorage`, so the node was behind every retained log at once.
- **Fix:** If the kept log is undamaged and a prefix of the staged log's history, the node installs the staged log too, and keeps its incarnation.
- **Test:** `TestRefillInstallsSpooledLogAndKeepsIncarnation`. `TestRefillDoesNotHideLostLog` checks that a lost log still ends the incarnation.
- **Cost:** None on the commit path.

## A log that ends in replaced frames

- **Found by:** another tester (a model). A primary crashed with one uncommitted write and restarted with a damaged manifest. It fetched two snapshots, lost its vote, and `inspect` lacked the write. With a second failure the shard stopped.
- **Cause:** Only the storage was installed. The intact log could not continue it, so both were quarantined as corrupt.
- **Fix:** If the staged log ends in a later epoch, and neither history has a recovery after their fork, the node saves its suffix as a provisional discard, and installs the staged log with its incarnation.
  Across a recovery it installs the snapshot without its incarnation, and keeps its log as errant, where `inspect` finds the lost payments.
- **Why no write is lost:** The staged end is committed, and a history's epochs never decrease. So every committed frame of an earlier epoch precedes that end, and is in the snapshot.
  A donor that has not matched a primary's log offers storage of a later epoch only if it has sealed all of it (D6), which is the evidence on which it would vote with it.
- **Rejected:** truncating the kept log first. After a crash the shorter log would contradict the node's marks. A provisional discard changes nothing, and the installation is atomic.
- **Cost:** None on the commit path, which a refill does not touch.
- **Test:** `TestRefillDiscardsReplacedSuffixAndKeepsIncarnation`, `TestRefillKeepsLogOfLostBranchForAudit`, `TestUnverifiedDonorReplacesLogOnlyWithItsOwnFrames`. The tester's script now needs one snapshot and 16 s.

A suffix that forked over 32 epochs ago [needs the donors' logs](refill-drops-old-fork.md).
