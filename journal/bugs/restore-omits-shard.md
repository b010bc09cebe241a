# A restore that omitted a shard left it empty and healthy

- **Found by:** a tester, which is a model.
- **Symptom:** One shard was restored on none of its voters. `recover-store` started it without data beside the others, once it had the consent and the confirmation that it asked for.
- **Cause:** Every restore needs `--accept-data-loss`, so that flag said nothing about an empty shard.
- **Fix:** A request for all shards starts none whose nodes are empty and have never read its record. Only `cascade force-failover SHARD` does.
- **Wrong guess:** I first refused every shard with empty logs. Seeds 735 and 806 of `TestSeeds` then never recovered a store that was restored before the first election.
- **Rejected:** Refusing only beside restored nodes. Those cease to look restored at their first boot, so a repeated command would have passed.
- **Test:** `TestOnlyForcedFailoverStartsShardEmpty`, and `TestRecoveryRefusesShardThatRestoreHasOmitted` on processes.
- **Cost:** One more command for a shard that is meant to start empty.
