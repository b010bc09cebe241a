# A crash during a flush ended a node's snapshots for good

- **Found by:** a tester, which is a model, on release 0.5.0. Its random kills under load hit it without aiming at it.
- **Symptom:** After each of three voters had been killed once during a flush, every backup and rebuild failed with "invalid record file". Status was healthy, and `verify` passed.
- **Cause:** The crash leaves bytes after a record file's committed size. The manifest took the file's size from the disk and the record file's from the catalog, and the receiver rejects a difference.
- **Fix:** The donor lists the committed size in both. A directory that 0.5.0 has left so needs no change. A receiver also ends a session that it rejects, which had held a transfer slot for 20 s.
- **Rejected:** Truncating at the start. Exports are hard links to the same file, and a start on a full or read-only disk would gain a write.
- **Cost:** None.
- **Test:** `TestDonorWithUncommittedTailsServesSnapshot`.
