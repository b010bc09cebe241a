# An unreadable object disabled audits, snapshots and the restore's fallback

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With `EIO` or 403 on one object, each audit failed, nothing was copied again, and payments expired as archived.
- **Cause:** Only missing objects and checksum errors were `ErrDamaged`; any other error ended the audit or the restore.
- **Fix:** An object is damaged if its retries are exhausted, the location serves another object, and one more attempt fails. A repaired log
  object is read back. Pruning deletes no part while a needed snapshot description is unreadable.
- **Test:** `TestUnreadableObjectCountsAsDamaged`, `TestRestoreFallsBackFromUnreadablePart`, `TestUnreadableLocationIsNotDamage`,
  `TestPruneKeepsPartsOfUnreadableSnapshot`.
- **Cost:** the retries take about 45 s for each unreadable object.
