# Payments with time-ordered ids expired one backup late

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With single backups, archived payments outlived their retention until the next backup.
- **Cause:** The executor kept one pending horizon, tied to the last sequence. That included the unarchived transaction which had advanced
  the horizon.
- **Fix:** The primary tracks the oldest key time of the records after each sequence, in at most 1,024 spans, and advances the horizon up to
  the oldest unarchived record.
- **Test:** `TestPaymentsExpireOnlyOnceArchived`, which now allows one request in place of two, and
  `TestRecordSpansProtectEveryUnarchivedRecord`.
- **Limit:** a new primary does not know the key times of earlier records, so it waits until its inherited log is archived.
