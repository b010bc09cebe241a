# No export succeeded under a rate limit

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** With the manual's `rate_limit: 2000`, every export scanned all data and then failed with `cause=overload`.
- **Cause:** It sent one read for each of 16,384 slots at once, and repeated none.
- **Fix:** All its reads go through `readBatch` or `readPage`, which wait out a refusal while any read makes progress.
- **Cost:** At that limit, the check of the slots takes at least 8 s on one shard.
- **Test:** `TestExportWaitsOutRateLimit`.
