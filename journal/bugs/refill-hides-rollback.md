# A refill hid a rollback of the disk

- **Found by:** a tester (a model), on real processes. Release 8207e64 does not have the bug.
- **Symptom:** A voter's machine restarted on an old snapshot of its disk, with a damaged manifest, while the other holders of the last writes were down. It voted, and 200 of 200 acknowledged payments were lost.
- **Cause:** The [refill](refill-fetches-twice.md) runs before the start that records the predecessor. It moved the log's end to the donor's, which covered every mark. Marks trail the acknowledgements by a second, so the writes of that second were missing.
- **Wrong guess:** that a log which covers the marks has everything that the voter acknowledged. A mark is only evidence of a rollback, and no bound on what was lost.
- **Fix:** Before it installs anything, a refill saves the sealed end of the kept log in the state. The next start takes the predecessor's end and epoch from that, and at format version 1 compares it with the watermark.
- **Same mistake elsewhere:** The installation for a node that had fallen behind, and `Align` after only the storage is installed, had it too. The saved end precedes all three.
- **Test:** `TestRefillSavesSealedEndOfKeptLog`, and `TestRefillHidesNoRollback` in the simulator.
- **Cost:** One write of the state for each refill.
