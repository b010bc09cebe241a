# A refill takes storage from a lost branch

- **Found by:** a tester (a model), on real processes.
- **Symptom:** After a forced failover, one of three new voters was down, the primary restarted, an old voter returned, and the third voter restarted with a damaged manifest.
  It installed the old voter's storage, quarantined its own intact log, and started empty. The shard was still unavailable after 45 s.
- **Cause:** `isWithinReaderLog` compares only sequences, and `refillStorage` installed a snapshot before it checked its position.
- **Fix:** Before each transfer, the receiver checks the donor's checkpoint against its own log. It tries the next donor if the checkpoint precedes the log's base,
  or is less advanced than the log and not in it. The check is in the receiver because an old voter that has not restarted also believes that it may donate.
- **Test:** `TestRefillSkipsDonorFromLostBranch`.
- **Cost:** None on the commit path. A rejected donor flushes its storage once per pass over the donors.
