# Parts of an interrupted upload fill a backup location

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A backup got `SIGTERM` during an upload to a location with room for 1.5 snapshots. After six times the retention, the parts still took 44 of 80 MB, and no snapshot succeeded.
  If that snapshot starts a generation, no later payment is restorable.
- **Cause:** `listExpiredSinceSnapshot` exempts every part that is newer than the newest snapshot, at any age. `discardUploadIfFull` knew only its own process's parts.
- **Fix:** When a snapshot does not fit, `discardUploadIfFull` also deletes each part that no snapshot names and that is older than a day or the retention.
  It runs only between its process's uploads, and deletes nothing while a snapshot's description is unreadable.
- **Test:** `TestFullLocationIsPrunedOfInterruptedUpload`.
- **Rejected:** an age limit in `listExpiredSinceSnapshot`. That runs during uploads, so it could delete the parts of a slow one.
- **Cost:** The location stays full until the parts have that age, and the attempt that deletes them still fails.

Another tester, a model, showed that this missed `SIGKILL` with a directory as the location: the unfinished files are hidden from every listing. A write that finds no space then removed
those of its directory that nobody has written since the process started.

## Without an age limit

Both fixes were partial. The parts blocked snapshots for a day, and a failed write of the log freed neither kind, as the second tester pointed out.

- **Fix:** After any write that finds no space, the archiver deletes its shard's unfinished objects and every part that no snapshot names, unless its own upload is running. A single backup then retries.
  Unfinished objects also go after each snapshot. They include a bucket's multipart uploads, which nothing had aborted.
- **Why the age limit could go:** It protected only the upload of a second process, which the manual forbids. On a full location that upload fails anyway, or the audit after it does, before it prunes anything.
- **Test:** `TestFullLocationIsPrunedOfInterruptedUpload`, which had asserted the wait, `TestInterruptedUploadDoesNotBlockLog`, `TestUnfinishedFilesOfKilledBackupAreDeleted`, `TestBucketAbortsOnlyEarlierMultipartUploads`.
- **Cost:** Four more listings for each snapshot.

## On real servers

That cleanup had run only on a fake. A developer (a model) tried MinIO 2025-01-20 and SeaweedFS 4.18, and found a fault on each, and [a worse one](bucket-lists-other-objects.md) beside them.

- **Cause:** MinIO lists the uploads of one exact key or of the whole bucket, but none for a prefix, so nothing was aborted. SeaweedFS reports no start time, so the process's own uploads looked old.
- **Fix:** If the prefix has no uploads, the whole bucket's are listed and filtered. The store knows the keys that it is writing, and spares them whatever the server's clock says.
- **Test:** `TestBucketAbortsUploadsThatNoPrefixLists`, `TestBucketAbortsNoUploadInProgress`. After a `SIGKILL` during an upload to MinIO, the next backup left it before the fix, and aborts it after. Amazon S3 was not tried.
- **Cost:** Up to four more listings for each snapshot.
