# `ZREM` after `DISKFULL` took a disk's last space

- **Found by:** a tester (a model), on real processes.
- **Symptom:** Deleting members of sorted sets lowered the free space until deletions were refused, and none returned.
- **Causes:** A member's tombstone is as large as the member, and frees it only in Pebble's last level. In a test they took 0.5% of the disk, which on 500 GiB or more exceeds what deletions may take. With the fix they take 0.1%.
  Pebble's manifest also grew to 128 MiB on a disk of any size, without counting as pending: it took 15 MB of a test's 32 MiB.
- **Fix:** The engine compacts tombstones once they take 1/8 of the free space. The manifest rotates at 1/400 of the disk, counts as pending, and is part of the start's ballast.
- **Test:** `TestDeletedMembersFreeAFullDisk` for the manifest, and `TestTombstonesFitIntoASmallReserve`.
- **Wrong guess:** that the tombstones were the only cause. On the tester's small disks it was mostly the manifest.
- **Cost:** More compaction on a nearly full disk. Speed was not measured.
