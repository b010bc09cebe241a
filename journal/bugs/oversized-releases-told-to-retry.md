# An ATOMIC that could never fit a frame was told to repeat it

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** An `ATOMIC` that released 600 holds with memos of 64 KiB got `UNCERTAIN cause=oom` on every attempt.
- **Cause:** The limit on a transaction's writes counted an estimate from each command's arguments. The end of a hold copies its memo and its account's key, which the command does not name. Only the frame's limit caught that.
- **Fix:** After each command, the count is raised to what the command has really written. That covers every command that copies stored data, and the next one gets the limit's final error.
- **Test:** `TestWriteLimitCountsTheMemosOfEndedHolds`.
- **Cost:** Two reads of a length for each write command.
