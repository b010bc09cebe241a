# Overload caused elections, and they more overload

- **Found by:** a run of 64 shards of release 0.5.0. A tester, which is a model, reduced it to 24 shards on four cores.
- **Symptom:** Without any fault, the 64 shards changed primaries 240 times in 20 s, and the 24 about 120 times in 17 s.
- **Cause:** The timeout was at most 50 ms, however long the voters waited for processors, while an election there took 200 to 2,000 ms. A slow primary believed one lucky ping of a voter on an equally busy machine.
  Neither rule knew of channels. The controller also moved primaries onto starved hosts, from which they handed over again.
- **Fix:** A primary keeps its role through any delay that is shorter than [the cost of replacing it](../replacement-cost.md). A channel's backlog is a bulk load, and the controller avoids starved hosts.
- **Test:** `TestSaturatedVotersKeepTheirPrimary`, `TestPrimaryWithManyChannelsOutlastsBriefDelays`, `TestEquallyStarvedHostsKeepTheirPrimaryThroughBriefStalls` and `TestRebalancerMovesNoPrimaryToStarvedHost`.
- **Cost:** A silent failure is noticed after 100 ms in place of 15 on a shard with 20 active channels, and after up to 300 ms on overloaded machines. Nothing changes for up to 4 shards on healthy machines.
