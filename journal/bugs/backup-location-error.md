# An error of the location made every node export snapshots

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With a bucket that refused writes, each node, the primary included, exported a snapshot every 5 s.
- **Cause:** `tryDonors` went on to the next donor after any error.
- **Fix:** Errors of the store are marked. They are retried with the same donor, and snapshots back off exponentially.
- **Test:** `TestUnwritableLocationCostsNoOtherDonorAnExport`.
