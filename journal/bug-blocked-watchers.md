# Blocked watchers froze a primary

A tester, which is a model, showed this on real processes.

- **Cause:** Watched keys held the request budget for any time.
- **Fix:** They have a limit of their own.
- **Test:** `TestBlockedWatchersLeaveMemoryForOthers`. The original reproduction has not been run again.
- **Cost:** Up to a quarter more client memory; a large `WATCH` can get `OOM`. Speed was not measured.
