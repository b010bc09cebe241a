# A damaged log hides the writes that a forced failover lost

- **Found by:** a tester (a model), on real processes. Release 8207e64 has it too.
- **Symptom:** The only old voter with a disk returned with one flipped bit in its log. `inspect --shard` exited with 0 and listed 0 or 5 of 20 lost payments, in 7 of 7 runs.
- **Cause, by reading:** The node cuts or resets the log before it learns of the recovery, and keeps no record of that. `visitErrantLog` accepts an empty log, and a cut one is no longer `Damaged`.
- **Still open.** No fix was tried. The node could save the range that the damage removed, and fail the audit if a recovery has excluded it.
- **Test:** `TestInspectReportsLostWriteOfDamagedLog`, an expected failure.
