# Blocked watchers froze a primary

A tester, which is a model, showed this on real processes.

- **Cause:** Watched keys held the request budget for any time.
- **Fix:** They have a limit of their own.
- **Test:** `TestBlockedWatchersLeaveMemoryForOthers`. In the original reproduction, with 1,230 read-only connections, the longest gap between payments is now 0.1 s.
- **Cost:** Up to a quarter more client memory; a large `WATCH` can get `OOM`. Speed was not measured.
