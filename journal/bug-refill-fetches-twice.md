# A refill under load fetches two snapshots

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A voter restarted with a damaged manifest, and its snapshot outlasted `log_retention`. It needed two snapshots and 30 s. Release 8207e64 needs one and 16 s.
- **Cause:** The refill that [keeps a damaged voter's vote](bug-damage-at-start.md) deletes the spooled log in `InstallStagedStorage`, so the node is behind every retained log at once.
- **Still open.** No fix was tried. It could install the staged log too, if that is more advanced.
- **Test:** None.
