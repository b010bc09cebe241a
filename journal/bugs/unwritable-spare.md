# A spare node that could not write blocked every replacement

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** A spare host with a read-only data directory was `free`, and was chosen again after each withdrawal. The dead voter was never replaced.
- **Cause:** The first write of a spare node was its assignment, whose error was only logged, and the choice of a spare is deterministic.
- **Fix:** A waiting node writes a file every 5 s, and reports the error. The planner then calls it `unusable`, and status warns.
- **Test:** `TestSpareOfEarlierReleaseOrWithUnwritableDirectoryGetsNoShard`. The tester's case with a read-only mount now ends with a replacement.
- **Cost:** One unsynced file for each waiting node every 5 s.
- **Not fixed:** A spare node whose disk is too small for the shard stays in `copying`. Status says that it is full.
