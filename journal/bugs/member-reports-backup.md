# A reader's certificate made unarchived payments expire

- **Found by:** a reviewer (a model) by reading; a tester (a model) showed it on real processes.
- **Symptom:** An empty report to `/v1/backup` with a member's certificate was accepted, and a payment that no backup held got `EXPIRED`.
- **Cause:** The path shared its permissions with those for snapshots and the log.
- **Fix:** Only the `backup` and `admin` certificates may report.
- **Test:** `TestMemberMayNotReportBackup`.
