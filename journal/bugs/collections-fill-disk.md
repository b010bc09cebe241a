# Deleting hashes after `DISKFULL` took the last byte on every voter

- **Found by:** a tester (a model) who checked the fix for deleted payments, on real processes.
- **Symptom:** The free space fell from 11 MiB to 0 within a second. No deletion freed any, and a restart ended in a crash loop.
- **Cause:** That fix limited only the engine's own compactions. Those of Pebble, which holds the members of collections, had no limit, and
  one waited for ever with its partial output.
- **Fix:** Pebble's tables and base level are sized by the disk, so that a compaction fits into the reserve, and its next one counts as used
  space. One that still does not fit is canceled, which returns its output, and stops no flush.
- **Test:** `TestDeletedCollectionsFreeAFullDisk`, `TestTableCompactionThatDoesNotFitIsCanceled`.
- **Cost:** tables take at most 32 MiB, and 1/3,200 of a smaller disk. Speed was not measured. **Limit:** larger tables of an earlier
  release may need added space before their deletions free any.
- **Tests:** without the fix both hang until their timeout. The first is left out under the race detector, where it takes minutes.
