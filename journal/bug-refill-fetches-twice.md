# A refill under load fetches two snapshots

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A voter restarted with a damaged manifest, and its snapshot outlasted `log_retention`. It needed two snapshots and 30 s. Release 8207e64 needs one and 16 s.
- **Cause:** The refill that [keeps a damaged voter's vote](bug-damage-at-start.md) deleted the spooled log in `InstallStagedStorage`, so the node was behind every retained log at once.
- **Fix:** If the kept log is undamaged and a prefix of the staged log's history, the node installs the staged log too, and keeps its incarnation.
- **Test:** `TestRefillInstallsSpooledLogAndKeepsIncarnation`. `TestRefillDoesNotHideLostLog` checks that a lost log still ends the incarnation.
- **Cost:** None on the commit path.
- **Still open:** If the kept log ends in frames that a later epoch has replaced, as a former primary's may, the node quarantines it and fetches a second snapshot.
  No fix was tried. The node could install the staged log there too, unless a recovery separates the epochs.
