# A recovery of an old store misses a later generation

- **Found by:** a developer (a model), in seed 2200009291 of `TestOperationSeeds`. It was not tried on real processes.
- **Symptom:** A forced failover continues on voter3 and the added voter7, while the old voters stay unfenced. The store is then restored from before both changes, and voter3 loses its disk.
  `recover-store` continues from the old voters, and reports that no acknowledged write is lost. That drops the writes of the forced failover's generation, which voter7 still holds.
- **Cause:** Not traced. The restored store does not know voter7, and the recovery's report does not name it.
- **Open:** No fix was tried, for lack of time, so nothing has a cost yet.
- **Test:** `TestRecoveryOfOldStoreReportsLossOfLaterGeneration`, an expected failure with the `knownissues` tag.
