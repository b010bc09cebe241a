# The change feed never passed a line that took over 5.5 s to download

- **Found by:** a tester (a model), on real processes: one value of 8 MB on a link of 10 Mbit/s stopped `cascade changes` for good, in 2 of 2 runs.
- **Cause:** `ResponseTimeout` was the deadline of the whole reply. The `PING` of valkey-go has the same flaw, because it counts only whole replies as progress.
- **Fix:** The feed measures silence from the socket's last input, closes a silent connection itself, and sends no `PING`.
- **Not changed:** A replica read shares its connection and keeps that `PING`. A reply that takes over `ResponseTimeout` fails that call, but blocks no later one.
- **Cost:** A goroutine for each request of the feed.
- **Test:** `TestFeedPassesSlowLineAndLeavesSilentReplica`, seen to fail without the fix.
