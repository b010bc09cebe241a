# The channels' bookkeeping kept an idle fleet electing

- **Found by:** a run of 64 shards on separate machines, after [the first fix](overload-caused-elections.md) of elections under load. A tester, which is a model, had predicted it from release 0.5.0.
- **Symptom:** After the load had ended, the fleet failed over 13 times a second for a minute, nearly always on the timeout of 15 ms.
- **Cause:** A change of primary makes every other shard commit the new epoch in its channel. That counted as a client's write, and so replaced the idle timeout of 300 ms for a second. On hosts that withhold processors, one of 63 shards then soon lost its primary.
  The cost of channels did not apply, since they carried no payments.
- **Fix:** A frame that writes only the heads of channels, or the ledger's clock, leaves its shard idle.
- **Test:** `TestChangeOfPrimaryCausesOnlyBookkeeping`. On eight idle shards, each of six switchovers had given all 24 voters a short timeout, and now none does.
- **Cost:** None. The commits themselves remain, one or two on each shard.
