# A full disk kept a node from starting, and deletions from freeing it

- **Found by:** testers (models), on real processes. The case of a large disk was a lead from reading.
- **Symptom:** A start on a disk without free space ended with `ENOSPC`. Deleting payments with time-ordered ids freed almost nothing.
- **Causes:**
  - A start writes new state slots, a manifest and a log segment before it removes the old ones. The reserve was only a threshold for the primary, and held no space.
  - A time-ordered id's deletion stored the whole key, for its time. A file's first packing also adds parity of up to 1/16, more than the 1/32 that it might free.
  - A file was packed at no less than 1/32 of dead records. On 2 TiB that is 64 GiB of scattered deletions, and they are refused once they have taken 2.4 GiB.
    A flush also sampled only 256 deletions for 8,000 files.
- **Fix:** Two ballast files hold space for a start and for the log, and storage leaves the last half ballast to the log. From format version 4, a deletion is a digest of 23 bytes
  with the key's time. The dead share for packing has no floor, a packing must free more than its parity, and the sample grows with the number of files.
- **Test:** `TestVoterStartsRepeatedlyOnADiskWithoutSpace`, `TestFlushLeavesTheLastSpaceToTheLog`, `TestDeletedTimedPaymentsFreeTheirSpace`, `TestScatteredDeletionsArePackedOnALargeDisk`.
  The last one checks the choice of a file on a catalog of 2 TiB. No such disk was filled.
- **Failed attempt:** removing the floor alone. Deleting one payment in 100 from small files then took 250 bytes each, for parity.
- **Rejected:** a ballast as large as the reserve, so that deletions work after another program has taken all space. It would be 4 GiB for each node of a development cluster.
- **Cost:** 2 MiB or more for each node, and one `statfs` for each write of storage. Scattered deletions on a large, full disk free space slowly, because each pass rewrites every file.
- **Limit:** a program that keeps writing can take a freed ballast. A directory of an earlier release has no ballast until its first start on this one.
