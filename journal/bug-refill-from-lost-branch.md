# A refill takes storage from a lost branch

- **Found by:** a tester (a model), on real processes.
- **Symptom:** After a forced failover, one of three new voters was down, the primary restarted, an old voter returned, and the third voter restarted with a damaged manifest.
  It installed the old voter's storage, quarantined its own intact log, and started empty. The shard was still unavailable after 45 s.
- **Cause:** `isWithinReaderLog` compares only sequences, and `refillStorage` installs a snapshot before it checks its position.
- **Still open.** No fix was tried. A donor could refuse a node whose last epoch contradicts its storage.
- **Test:** None.
