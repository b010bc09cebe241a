# A voter that missed the first backup's report expired unarchived payments

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A follower was paused during a single backup, and later became the primary. It expired 100 of 100 later payments, which no
  backup held.
- **Cause:** A failed report was never repeated, and a node that had once concluded that there is no backup never asked again.
- **Fix:** A backup fails unless a majority of the voters has saved its report. A primary that knows of no backup asks a majority before
  each expiry, and other nodes ask every 30 s.
- **Test:** `TestPrimaryWithoutBackupReportExpiresNoUnarchivedPayment`, `TestBackupFailsUnlessMostVotersKnowOfIt`.
- **Cost:** a shard without a backup expires nothing while half of its voters are down, and `backup forget` must reach every voter.
