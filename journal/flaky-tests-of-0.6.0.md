# Tests that failed once during the work on 0.6.0

**Problem.** A change lands only if one full CI run passes, and single failures had been put down to a loaded machine without a trace.
A model traced each from its log, and repeated it on four shared cores.

| Test | Cause | Change |
|---|---|---|
| `TestIncident14NewParentHasPurgedLog` | [A bug of the search for a parent](bugs/canceled-search-costs-snapshot.md). | The product. |
| `TestNodeOfAnotherClusterIsNotAdvertised`, again in 1 of 10 runs | The test's race. A status waits 50 ms for a node that was unreachable, and then repeats its last error, here `connection refused`. The wait for the routes was no barrier, because the kill alone had made the reader unavailable. | The test polls the status within the same 20 s, and requires `unreachable` in every answer. It reads the routes only afterwards, which is stricter. |
| `TestExportWaitsOutRateLimit` never failed, but could pass without meeting the limit | It did not check for a refusal. | It requires one in a node's metrics. It fails if the export repeats no read. |
| `TestClientsThatWaitForLongPipelinesAreNotRefused`, an expected failure | On processes the refusal needs 2 s of overload without a stall of 250 ms. That took 7 to 38 s of the allowed 45. | It runs in virtual time against a slow log, in `server`. It also requires that short pipelines are not refused. |
| `TestSplitIgnoresCanceledSplitInStoreOfOtherGroup` | Probably [an old poll of the spare nodes](bugs/split-misses-released-spare.md). | The product. |
| `TestStuckChannelsResumeAfterRollingUpgrade` | Its setup took any reply to a `SETNX` of 8 MB for a success, also `UNCERTAIN`. | It repeats the command until the key exists. |
| `TestLargeGroupOfReleaseIsRepaired` | It ran `force-failover` before a restarted controller listened. | It first waits for the readers' logs in the status, and for the other shard's primary. |
| `TestMixedVersionsFailOverAndRebuild`, `TestPaymentsRoleHasTransactionsThroughoutUpgrade` | At a load of 450 on 32 cores, `rolling-restart` refused rightly: two controllers were not ready for 15 s in one, and three voters did not acknowledge in the other. | None. |
| `TestMoneyIsConservedIfVotersOfChildReturnAfterForcedFailoverOfSource`, `TestRepairPassesMovedAccountsAfterAnImposedFork` | At the same load, the `verify` of their setup found no working primary for 3 s, before any fault. | None. |
| `TestRestoreRefusesChannelToOmittedShard` | At the same load, the refusal named the other direction of the channel. | The test already accepts both. |
| `TestForcedFailoverCommitsWithVoterOfLostBranch` | The end of the partition makes the old voters restart their replicas to fence themselves. `force-failover` waits 3 s for their logs, and then refuses rightly. With about 100 runnable threads a core, the restart took over 4 s. | The test repeats the command after that refusal alone, as the message advises. |
| `TestSplitPaymentSeeds`, seed 16 | A second forced failover restored the writes that the first had discarded. A seed is deterministic, so this shows on every run of a commit or on none. | None here. |

**A wrong guess.** Earlier failures of `TestIncident14NewParentHasPurgedLog` were blamed on a saturated disk or starved cores. This one needs neither: the plan must arrive within one round trip of the relay's refusal.
