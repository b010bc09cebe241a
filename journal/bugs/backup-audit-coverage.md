# Audits skipped most of a long snapshot, older log and older snapshots

- **Found by:** an independent tester and a reviewer (models).
- **Symptom:** A part that was stored with wrong bytes early in a long upload was never read, and the restore failed.
- **Cause:** One time decided what was due, and every audit advanced it, also for objects outside its scope.
- **Fix:** A generation records the last snapshot that was read, and the time of the last audit of the whole repository. Those audits cover
  the parts of all snapshots.
- **Test:** `TestAuditReadsPartsFromBeforeAnAuditDuringTheUpload`, `TestScrubReadsOlderSnapshots`.
- **Cost:** the whole location is read once in 30 days, and the first audit after an upgrade reads the newest snapshot.
