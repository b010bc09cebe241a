# A switchover lost a WATCH

A tester, which is a model, showed this on real processes.

- **Cause:** A watched `EXEC` got `MOVED`, and libraries repeated it without the watch.
- **Fix:** It replies null. Reading the libraries showed that `MOVED` for the `GET` before it drops the watch too, so a watching connection is never redirected.
- **Test:** `TestRefusedTransactionAfterWatchAborts`. The original reproduction now holds. ioredis needed [more](watch-on-another-connection.md).
- **Cost:** A watcher can delay SIGTERM by 8 s. Speed was not measured.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
