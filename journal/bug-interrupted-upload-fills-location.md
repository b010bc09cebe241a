# Parts of an interrupted upload fill a backup location

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A backup got `SIGTERM` during an upload to a location with room for 1.5 snapshots. After six times the retention, the parts still took 44 of 80 MB, and no snapshot succeeded.
  If that snapshot starts a generation, no later payment is restorable.
- **Cause:** `listExpiredSinceSnapshot` exempts every part that is newer than the newest snapshot, at any age. `discardUploadIfFull` knows only its own process's parts.
- **Still open.** No fix was tried. The exemption needs an age limit.
- **Test:** `TestFullLocationIsPrunedOfInterruptedUpload`, an expected failure.
