# A dead shard made other primaries exceed their memory budget

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** With under 1 MiB of entries waiting for a dead shard, a primary grew by 22 MB a second, beyond its `memory_budget`.
- **Cause:** The entries of all channels shared blocks of memory, so each waiting entry kept its neighbours alive. Each channel could also queue 8 MiB, whatever their number.
- **Fix:** Each channel has its own blocks, which needs no copy. All queues share one budget that counts each entry's overhead, and stuck channels cannot take another's even part of it.
- **Test:** `TestEntriesOfStuckChannelPinNoOtherMemory` and `TestQueuesShareTheMemoryBudget`. In the tester's script the primary now stays at 462 MiB, where it had passed 1,275.
- **Cost:** A long backlog is read from storage sooner.
