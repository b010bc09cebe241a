# A restart undid `cascade backup forget`

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** After a backup, a restart, `forget` and another restart, payments no longer expired.
- **Cause:** A node skipped the write of a report that equalled the last one written, and took that for zero after a start.
- **Fix:** The first report of a process is always written.
- **Test:** `TestForgetAfterRestartIsSaved`.
