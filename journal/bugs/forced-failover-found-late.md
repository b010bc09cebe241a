# The gateway found the primary of a forced failover late

- **Found by:** a tester (a model), on real processes.
- **Symptom:** With paused old voters, the gateway wrote again only 5 to 25 s after the forced failover.
- **Cause:** One loop listed the members and asked the regions. It started only after several attempts of 5 s had failed, and then first waited 5 s for the silent voters.
- **Fix:** While the primary's watcher is not connected, a loop of its own asks the regions every second.
- **Test:** `TestForcedFailoverIsFoundWhileVotersAreSilent`, seen to fail without the fix.
- **Cost:** In an outage, each gateway or Go client opens one connection a second to a seed and to each region, for each affected shard.
