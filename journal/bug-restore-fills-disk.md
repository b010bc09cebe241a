# A restore runs a postponed separation and fills the disk

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A shard of 7024824 with strings on 60% of each disk was upgraded, backed up, and restored to disks of the same size. Three of four restores ended with `ENOSPC`.
- **Cause:** `stageLog` opens storage without `GetAvailableSize` or `DiskSize`, so the [separation](bug-separation-fills-disk.md) and compactions have no limit.
- **Still open.** No fix was tried. The restore could pass both options.
- **Test:** None.
