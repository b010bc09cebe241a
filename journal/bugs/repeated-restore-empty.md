# A repeated restore under a new `cluster_id` left the voters empty

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The command exited 0 and printed the key count, but had moved the data to `quarantine/`.
- **Cause:** `readProgress` took the directory for finished without checking its identity, and `datadir.Open` then quarantined it as
  foreign.
- **Fix:** The restore refuses a directory that was restored for another cluster or shard.
- **Test:** `TestRestoreRefusesResultOfAnotherCluster`.
