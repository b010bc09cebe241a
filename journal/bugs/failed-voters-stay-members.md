# Frozen and dead voters stayed in the ack set

A tester, which is a model, showed both on real processes. One more failure then stopped the shard.

- **Cause:** A voter with a frozen disk still answers, and blocks no commit of a majority, so it counted as merely lagging. A dead voter stayed while
  another was slow, because the primary could not rule itself out as the cause.
- **Fix:** A member that lacks frames and syncs none for 2 s has failed. A round that the others confirmed 2 s after a member fell silent clears the primary, however slow they are.
- **Test:** `TestVoterWithFrozenDiskLeavesAckSet` and a case of `TestAckSetPolicy`, each with a mutant.
- **Cost:** A voter whose fsync takes over 2 s leaves the ack set, and rejoins when it has caught up.
