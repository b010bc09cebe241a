# A channel's backlog had no limit on memos

- **Found by:** a reviewer, which is a model, by reading release 0.5.0.
- **Symptom:** None was observed. A channel took 300,000 payments whatever their memos, so a destination could be owed 19 GB that it may not refuse.
- **Cause:** The size in a channel's position omits memos and legs, because the outbox does not store memos.
- **Fix:** The primary also sums the memos and legs of the unsettled entries that it has added, and for a group those of its release. The channel is full at 128 MiB.
  The sum is not stored, which spares a change of format. Each new primary can therefore add that much again.
- **Test:** `TestBacklogCountsMemosAndLegs`, and the mutant `limit-of-memos`.
- **Cost:** With memos of over 450 bytes, a channel is full sooner.
