# No split started under standby controllers

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After `failover-region`, the new shard's nodes stayed in `starting`.
- **Cause:** An empty node looks for the home controllers' store until a controller tells it of the standby group's. Only the monitor did, and it omits shards without slots.
- **Fix:** Each step of a split tells those nodes.
- **Test:** `TestSplitRunsUnderStandbyControllers`.
- **Cost:** None.
