# A refill leaves no reserve beside quarantined storage

- **Found by:** a tester (a model), on real processes.
- **Symptom:** Two voters whose storage took 48% of their disks restarted with damaged manifests. Then 4 to 6 of 200 MiB stayed free, and payments got `DISKFULL`. At 46% they succeeded.
- **Cause:** `refillStorage` passed `checkRoom` no reserve, and nothing removed quarantined storage when the disk filled later.
- **Fix:** A refill deletes corrupt storage in quarantine unless the snapshot, its spooled log and the reserve fit beside it. A current node whose disk is full deletes it too.
- **Test:** `TestRefillKeepsQuarantinedStorageOnlyBesideReserve`, `TestOnlyCurrentNodeOnFullDiskRemovesQuarantinedStorage`.
- **Cost:** The corrupt storage is then unavailable for diagnosis. A disk that fills later counts as full for up to 5 s before the deletion.

## The spooled log

- **Found by:** another tester (a model). A refill installed 123 MiB of storage and 77 MiB of spooled log on a disk of 200 MiB. The voter applied 640 of 7,960 transactions, and then waited for space for good.
- **Cause:** Applying a log takes space before purging it frees any. The refill allowed nothing for that, and the spool's segments were 32 MiB on any disk.
  The space was also checked only when the spool had grown, and not after its last read, so a second node on the same disk went unnoticed.
- **Fix:** A spool must leave as much space as it takes, up to the disk's reserve, and its segments are a fraction of that reserve. Otherwise the transfer resumes from a newer export, with an empty spool.
  The check runs every 250 ms, after each sync of the spool, and at the end. A snapshot always leaves the size of a ballast.
- **Rejected:** requiring the whole reserve. The snapshot of a full shard would never fit on an equal disk, and the deletions that free it may need that voter.
- **Test:** `TestRefillLeavesRoomToApplySpooledLog`, `TestSpooledSegmentsFitInReserve`, `TestFetchChecksRoomWithoutSpooledLog`. The tester's script now ends healthy, with 75 MiB free.
- **Cost:** On a nearly full disk a transfer resumes sooner. Nodes that share a disk reserve nothing for each other: if their snapshots fit only singly, each may stop midway and report the missing bytes.

## Overwrites beside the donor's large runs

- **Found by:** the same tester (a model). With a spool of 56 MiB, which fits, the voter applied everything and then stayed `full`: its storage took 178 MiB, and the others' 126 to 136.
- **Cause:** The donor has a large disk, and so runs of 10 MiB. A compaction took all runs of a prefix or none. Merging the overwrites with the donor's runs needed about 44 MiB, and 17 were free.
- **Fix:** If all runs do not fit, the oldest ones move to the children alone, which splits a large run in four. If those do not fit, four adjacent runs merge in place and keep their deletions.
- **Wrong guess:** that merging the newest runs would do, as this entry first said. That frees only what they overwrite in each other, and nothing if each key is overwritten once.
- **Test:** `TestOverwritesFreeTheirSpaceBesideLargeRun`, `TestLargeRunsAreCompactedOneAtATime`, and `TestEngineMatchesModelWithLittleSpace`, which fails if a merge in place drops its deletions.
  The last one hung under `synctest`, whose clock stops while packing waits for the mutex of a paced compaction, so it uses real time.
- **Cost:** A disk that is too full for a whole compaction rewrites data more often. Other disks are unaffected.

On real processes, a voter refilled onto 200 MiB and then received overwrites of 7,000 bytes. One run each:

| keys | overwrites | its storage before the fix | after it | the others', on large disks |
|---|---|---|---|---|
| 21,000 | 16,000 among 500 keys | 191 MiB, `full` | 159 MiB | 145 to 152 MiB |
| 20,000 | 8,000 among all | 177 MiB, `full` | 164 MiB | 155 to 159 MiB |
| 21,000 | 16,000 among all | 193 MiB, `full` | 190 MiB, `full` | 192 to 198 MiB |

The last row is the [limit of every replica](../../docs/storage.md#limits): the others need as much. A voter that had the small disk from the start, without a snapshot, was `full` in the second row already.
