# Direct pipelines applied twice

A tester, which is a model, showed this on real processes.

- **Cause:** `CLUSTERDOWN` makes redis-py repeat a whole pipeline, as any retryable first reply does for go-redis.
- **Fix:** Nodes choose refusals whose retry is harmless, redirect slow forwarded pipelines, and wait for forwarded replies at SIGTERM. Keeping `CLUSTERDOWN` for lone requests was rejected: the pipeline may span shards.
- **Test:** `TestOutageMakesNoLibraryRepeatPipeline`. All three original reproductions now hold.
- **Cost:** Applications see more `UNAVAILABLE`, and `UNCERTAIN` after 3 s. Speed was not measured.
