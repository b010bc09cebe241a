# A log object of a lost branch made later transactions unrestorable

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The backup died between storing a log object and recording it, and a forced failover lost its transactions. Every later
  restore failed with "does not follow", and nothing warned.
- **Cause:** Log objects were joined by sequence alone, so the unrecorded one was taken for part of the history.
- **Fix:** Recorded objects adjoin exactly, back from the end of their generation. The catalog ignores any other, by the listing alone, so
  backups of earlier releases are repaired too. The object stays until it is pruned.
- **Test:** `TestUnrecordedChunkOfLostBranchIsIgnored`.
- **Rejected:** deleting such objects before the generation is extended, because archiving must not wait for a listing.
