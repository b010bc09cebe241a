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

Another tester, a model, showed that this missed `SIGKILL` with a directory as the location: the unfinished files are hidden from every listing. A write that finds no space now removes
those of its directory that nobody has written since the process started (`TestFullDirectoryRemovesOnlyAbandonedTemporaryFiles`).
