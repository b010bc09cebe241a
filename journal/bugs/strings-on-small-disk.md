# Deleted strings freed no space on a small disk

- **Found by:** a tester (a model), on real processes with disks of 200 MiB.
- **Symptom:** After every key was deleted, some voters still used 80% of their disks.
- **Cause:** A node of the tree split only at 32 MiB on any disk. Its compaction did not fit into the reserve, and was postponed for ever.
- **Fix:** It splits at 1/200 of the disk if that is less. Memtables, record files and Pebble's tables already followed the disk's size.
- **Test:** `TestDeletedStringsFreeAFullDisk`.
- **Cost:** More runs and a deeper tree on disks below 6.4 GiB. Speed was not measured.
