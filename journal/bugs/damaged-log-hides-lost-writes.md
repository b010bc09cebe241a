# A damaged log hides the writes that a forced failover lost

- **Found by:** a tester (a model), on real processes. Release 8207e64 has it too.
- **Symptom:** The only old voter with a disk returned with one flipped bit in its log. `inspect --shard` exited with 0 and listed 0 or 5 of 20 lost payments, in 7 of 7 runs.
- **Cause:** The node cut or reset the log before it learned of the recovery, and kept no record of that. `visitErrantLog` accepted an empty log, and a cut one is no longer `Damaged`.
- **Fix:** Before the repair, and before a refill replaces the storage, the log writes a gap file with its last known epoch and its sealed sequence. The audit lists what it can read, and fails if a recovery after that epoch starts at or before that sequence. An empty errant log whose base is beyond the fork counts as purged.
- **Same mistake:** A provisional discard that was renamed to `.corrupt` failed one audit at most. It now fails each, if the history has a recovery.
- **Rejected:** Failing for any damage before a recovery. A log that was repaired months earlier would fail every audit.
- **Cost:** One small file for each damaged start. The audit can fail although other nodes have supplied every write. Without a valid seal the end is unknown, so any later recovery fails it until the file is deleted. Intact frames after the damaged one are still not listed.
- **Tests:** `TestInspectReportsLostWriteOfDamagedLog`, `TestAuditFailsOnlyIfDamageMayHideLostFrames`, `TestAuditFailsForCorruptDiscardAfterRecovery`.

## A missing log in a copied directory

- **Found by:** another tester (a model). With `log/` deleted from a copy of the directory, whose storage had not been flushed, `inspect --shard` exited with 0 and omitted over 1,000 lost payments.
- **Cause:** A missing log counted as damage only if the node had an incarnation, which a copy loses first. So the node created a new log, and no gap file.
- **Fix:** `seals_log` also shows that there was a log. Only the move to quarantine, which keeps that log for the audit, clears it.
- **Test:** `TestAuditFailsForMissingLogOfNodeWithoutIncarnation`. The tester's script now gets an error that names the gap file.
- **Cost:** None.
