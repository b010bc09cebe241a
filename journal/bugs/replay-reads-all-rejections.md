# A replay read every past rejection of its channel

- **Found by:** a reviewer, which is a model, by reading release 0.5.0.
- **Symptom:** None was observed. A replay that overruled one outcome read all rejections that the channel had ever had, in one step of the executor.
- **Cause:** The ends compare a running hash of the rejections, which cannot be undone, and the destination stored only its last value.
- **Fix:** About one in 256 rejections also stores the hash up to it. A replay starts from the last of those before its batch, and updates the later ones.
  A hash in the channel's head would need a second, unconfirmed one to follow a steady flow of rejections.
- **Test:** `TestReplayReadsOnlyTheRejectionsSinceACheckpoint`, and the mutants `limit-of-rehash` and `limit-stale-checkpoint`.
- **Cost:** 8 bytes for every 256 rejections, from format version 6 on. Rejections from before it are still read up to the first checkpoint.
