# A read saw a later write of its pipeline

A tester, which is a model, showed this on real processes.

- **Cause:** A deposed primary repeated reads that preceded an uncertain write.
- **Fix:** They get `UNAVAILABLE`.
- **Test:** `TestReadDoesNotSeeLaterUncertainWrite`. All three original reproductions now hold.
- **Cost:** Those reads fail. Speed was not measured.
