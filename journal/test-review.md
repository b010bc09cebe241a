# Review of the changed tests

A model that wrote none of these changes read every change since 7024824 to an existing test, oracle or fault model outside the simulator.
A weaker check was undone, unless the requirement had changed and the replacement is as strict on what clients see. Renames and added cases are not listed.

| Test | Change | Verdict |
|---|---|---|
| upgrade `TestReleaseIsRefusedAfterActivation`, `TestMixedVersionsFailOverAndRebuild` | Accepted the version conflict in status *or* the log, and without the node's name | **Undone.** Both pass as strict as before. |
| client `TestNodeOfAnotherClusterIsIgnored` | 20 refreshes for 50, each of which asks a random node | **Undone.** |
| executor `TestPacingBoundsTheWaitOfEachRequest` | Pinned to format version 2, where nothing is staged | **Weaker, and it hid a fault:** staging had no such bound. `TestStagingBoundsTheWaitOfEachRequest` restores the check, and failed before the fix. |
| server `TestReadsPassPacedWrite` | The first large write is now the slow one | Kept. It must now also complete. |
| `faulttest` timing, the burst test, the datagram share | Repeats and scaled limits removed; the share is 1:2 again | Stricter. The limit in `test/e2e` is the same 2 s. |
| `TestRepeatedStalls`; unit tests of the raised timeout, alarm review, slowness and handover backoff | A count of failovers became a limit on the write gap; the rest went with its code | Kept. The requirement changed, and the new limit also covers a later power loss. |
| Re-parent tests of the planner, the ack set policy, `test/operations` and `test/faults` | A moved voter stays in the ack set | Kept. The requirement changed. Draining the last acknowledging voter must still be refused. |
| `TestMarkQueryIsComplete`, `TestForkSearch` | Distant mark stores suffice; bisection finds a fork point | Kept. The rules changed, and the cases that must wait or count as errant remain. |
| Watermarks, the array form of an acknowledgement, results and tolerance of format version 1, rolling upgrades from cdf668b | Deleted with their code | Kept. Reading that release's records, directories and backups is still tested. |
| Upgrades of stopped clusters and backups | Compare every key, in place of a payment load | Kept. Payments are still re-sent, and their tokens are in the compared records. |
| upgrade `moveVoter` | Chooses again if an election has made its request invalid | Kept. It is a new step, and any other error fails. |
| `command/testdata`, `FuzzCommands` | Declines are stored; a transaction with a payment is atomic | Kept. The requirement changed. On 7024824, `transfer.txt` and `legs.txt` fail by moving money. |
| Gateway unit tests | Rewritten; a test that relied on blocking output is gone; a failover may take 1.6 ms of simulated time for 0 | Kept. Replies are now compared with a model, and a dial or a retry delay still exceeds the limit. |
| compat `TestLibrariesThroughFailovers` | Phases reordered; payments count from the fault | Kept. Every earlier application meets every fault. Direct pipelines and transactions are new, and meet only a switchover. |
| Server's dispatcher and turn queue tests | Deleted with their code | Kept. The tests of what clients see moved, and `eventloop` tests the successor. |
| Checker | Direct clients turn forwarding off; relayed routes may see `duplicate`; `EXPIRED`, `UNAVAILABLE` and `NOSESSION` count as refusals | Kept. A refused attempt must have no effect, and an early `EXPIRED` is a violation of its own. |
| Epochs in controller and deployment tests | Relative to the first, which is random | Kept. `TestDemoThenDev` asks only for a later epoch, as its constant did in effect. |
| `TestDamagedFileNeverGivesAWrongAnswer` | A scrub may be what finds the damage | Kept. No read covers parity. A wrong answer still fails, and every run's damage must now be found. |
| Damage in `test/faults` and in backups | More damage forces the rebuild or the snapshot | Kept. The assertions are the same, and the small cases must now be repaired. |
| `TestVerifyExportFindsDamageInEveryDataFile` | `Close` may report the damage | Kept. The test damages the live engine's files. |
| Storage model and cache tests | A key is deleted before it becomes a record; three passes fill the cache, for two | Kept. That is `PutRecord`'s contract, and the hit rate is the same. |
| web `TestFaultsAreNeverShownAsHealthy` | A dead zone's lag is "at least" | Kept. The requirement changed. |
| Load generator | A host's fault explains one failover of each other shard | Kept. No late payment leaves the count, but a needless election during a fault can get that fault's label. |
| `BenchmarkPayments`, `BenchmarkIsolation` | Reads as a primary does, on one goroutine; new keys for each transaction | Kept. Their figures are not comparable with earlier ones. |

## Late changes

Another model that wrote none of them read the commits after that review, and replayed the four saved records of seed 97001 (on 07535ea) with the restored checks.

| Commit | Change | Verdict |
|---|---|---|
| 13e9ad4 | `order` allowed a relayed payment that got `UNCERTAIN` to execute late | **Undone.** The check was right, and the product is not fixed. It is a [stated exception](../docs/guarantees.md#exceptions-of-the-gateway), which a run with pauses can report. |
| 5a103a0 | A disconnected client's payment counted only if its primary refused a direct request afterwards | **Undone.** It hid 6 of 9 such payments in one record. Five of the six executed after a request that was sent after their clients had disconnected. The restored check dates an epoch by its first acknowledgement, so it can also report a payment that executed in time. |
| 13e9ad4 | Any gateway error was allowed for 1.75 s after an outage | **Replaced.** Only a request behind one that the outage failed, on the same connection, is allowed. The record with the 52 reports (seed 96002) was not available to replay. |
| 5a103a0 | `DISKFULL` from a gateway was always allowed | **Replaced.** The first check was wrong, but direct clients must now have seen a full disk too. |
| ad81fa9 | Concurrent moves of voters must all succeed | Kept. The requirement changed, and all five must stay members. |
| 236a45b | The payments role gets `NOPERM` for a bare `HINCRBY` through the gateway | Kept. The requirement changed, and both shards still execute it in `IDEMPOTENT`. |
| 364d06e | The rollout's test of a refused drain became the controller's `TestDrainWaitsForPrimary` | Kept. It uses a real controller for a stub. A rolling restart now stops if an election takes over 3 s, where it waited 15 s. |
| 75ae27f, 5ba6e32 | Mutants edit another function, or name a scenario | Kept. Each must still be caught, and the old cases still run. Random seeds do not find three of them in minutes. |
| 778fbe6 | Mutant `D2-earlier-acknowledgement` is redundant | Kept. A restart or a lost frame gives a new incarnation, which `followers.find` does not match, so the mutant resets it too. |
| 833a1a2 | Tests prepare a cluster in their own process, which keeps its ports reserved | Kept. No assertion changed. |
| 97d1e89, 8ee6267 | Four simulator checks restored; mutants are a CI stage | Stricter, and the same tests. |

Reading the changes to the product found no fault:

- **5bdaf81** discards only frames that the leader's log certainly lacks. Taking a purged step for a match can only shorten a discard, and a copy still ends only at the chosen log's hash.
- **db57fba** only refuses more requests, and discards their writes before it does.
- **0f0c4b6** and **364d06e** change when a primary steps down and when a request is refused. Each new plan passes the same checks.

## Changes after a5e541b

A third model that wrote none of them read these commits whole. It undid none. Where a row says that a test catches a fault, that fault was put into the product, and the test failed.

| Commit | Change | Verdict |
|---|---|---|
| 1fa72ed | `TestLateMarkStoreIsAskedBeforeElection` waits until no write is in flight before it rolls a disk back | Kept. The old timing could destroy one of a write's two copies, which no mark could show. The assertions are the same, and it catches a voter that does not ask the late mark store. |
| 1fa72ed | `TestVoteOfLostDiskDoesNotDisproveItsReplacement` waits for the rejoin, in place of 1 s | Kept. That is its precondition. Both cases catch a `MayPrecede` that ignores names. |
| 6e93161 | `TestAckSetChangesAndRestartsNeedNoStore` no longer waits for the third zone's voter to leave | Kept. The requirement changed. Writes must now continue, and each voter must return under its new incarnation. |
| 484876f, cf0e3d8 | The order in `TestRankSuccessors`; the required budget in `TestFindBudgetShortage` | Kept. The requirements changed, and both are still exact. |
| 5808a2c | The recorder attaches one more client to each node, which sends only `SET` | Kept, although it followed a failure and changes the workload. The measure was wrong: a decline counted as no answer. More probes cannot make a gap shorter than the time in which the shard acknowledged nothing, and the limits are the same. |
| abf4fbb | The simulated disk keeps a list of dirty extents, for one range | Kept. A power loss draws the same numbers and tears the same sectors. |
| 3418d47 | Fuzzing runs 300,000 inputs for each target, in place of 10 s | Kept, as a trade. In 10 s on a busy machine the 15 targets ran 3.8 million inputs, and now run 4.5. Seven cheap parsers get fewer, down from at most 655,000. The log's recovery got 834. |
| cdbd02c | The link model runs without the race detector, and gives live streams a minimum rate | Kept. It has one goroutine, feeds set that rate, and no limit changed. But the tests of TCP's share beside a bulk stream now describe only snapshots. No test bounds what catch-up takes from TCP. |
| 0809f32 | `TestSlowReadsOverlap` checks that the reads have ended after 25 ms, in place of timing the call | Kept. The limit is the same. |
| 536055f | `TestAbandonedSocketDropsUnsentBytes` dials through a wrapped socket | Kept. The wrapped case ends in the plain one. |
| e76f35e, b3909f7 | More handshakes in `TestHandshakesQueueApartFromPayments`; the checker's `order`, `gateway` and P5 | Stricter. |
| e444e1d | `TestCacheRegainsWhatItEvictedWhileItsGrowthLagged` writes one large frame, and no longer restarts | Stricter. It now catches a cache that is not refilled after its growth. |
| 8a2c7cc | `TestSlowCommitsSpaceBatchesFurther` | Deleted with its code. |

Reading the changes to the product found one wrong answer. A transaction of payments that had executed before its shard had sessions was numbered at its retry.
Storing the number needs space, so a full disk refused it, and 40dd577 had made that refusal certain. `TestTransactionFromBeforeActivationIsNotRefusedByFullDisk` failed before the fix.
The manual also promised a fence for forwarding nodes, whose clients never send a later write through them.

## Since 9663aa7

A model that wrote none of these changes read every change to `test/`, the checker, the simulator and `.ci`, and the names of all deleted tests.
Of the other packages' tests it read only those of a known issue, and some deleted ones. It ran the tests that it repaired, `test/faults` once, and seven mutants.

| Test | Change | Verdict |
|---|---|---|
| Every test on `faulttest` | The new default role took `WATCH`, a writing `MULTI` and plain writes out of the recorded load. Only tests with an explicit role kept them, and no random run. | **Undone.** The tests use `read_write`, whose load has both forms. `TestRandomFaultsUnderPaymentsRole` is new. |
| deployment `TestReturningHomeRegionDoesNotElect` | Stopped the readers cleanly, because a kill had lost an unwritten frame | **Repaired.** It waits until their logs have the write, and kills them. |
| Four simulator tests of a rollback beside replicas | Waited for every replica's sync, in place of 50 ms | **Repaired.** They wait only until the replicas know the commit. The 50 ms were wrong: on 9663aa7 they fail with seed 15. With the same timing, seed 14 now commits a frame that no replica gets. |
| `TestRollbackIsNoticedBesideRebootedReplicas` | The expected failure passes with the same wait for the sync | **Kept, but it proves less than its old scenario,** which still loses the write with seed 0: the replicas have frame 44, have synced at most 32, and lose power. The window fell from 1 s to the 100 ms of their lazy sync. No running node then has the write, which is the stated limit. The guarantees had omitted the window. |
| Tests of the guesses about libraries, and of format versions below 4 | Deleted with their code. Rolling upgrades start from 0.4.0 only. | Kept. `contract_test.go` runs the scenarios with real libraries, and stopped clusters and backups of every release still open. The manual had omitted that a `WATCH` under `read_write` can be lost or falsely succeed. |
| Checker, gateway errors | Exempts refusals of `issued_at_ms`, and of a form during an upgrade | Kept. The first was exempt as `EXPIRED`, and the second needs a run that began below version 5. Both must have no effect. Nothing checks that the first is justified. |
| ledger `runScript` | Accepts "the key exists" for `OK` | Kept. That applies only to the repetition of a line that got `UNCERTAIN`. |
| upgrade, repeated payments | Accepts a replaced token | Kept. Only a token of a shared epoch may change, and the record must have the original GTID. |
| Example service | Two crash points, for five | Kept. A payment now has three writes. |
| Simulator, operations | Runs the product's stage runner, and confirms nine in ten refused recoveries | Stricter. Without a confirmation, the replaced voters may now answer nothing, whatever the plan says. |
| Simulator, clones | A clone's events and reads are not checked; a moved disk keeps its vote | Kept. A clone is in no route, its acknowledgements count for no member, and a copy of the files still costs the vote. |
| `TestSchedulingDelayDeposesNoPrimary`, and the test of a contended primary | Deleted; now every voter is contended | Kept. The requirement changed: healthy successors replace a silent primary at once. |
| `TestLateMarkStoreIsAskedBeforeElection`; the mutant of the known commit | The mark store is silent, not off; the mutant names another test | Kept. Both mutants fail. The second passes its former test, whose voters now copy from a live replica first. |
| The mutants `A5-rule-alone`, `F7-no-backoff`, `F10-low-epoch` and `S5-no-quorum` | Each names a test of its own | Kept, but the last three had survived their former tests, and random seeds are no longer required to catch the first and the last. |
| operations `readLocally` | A closed connection counts as a refusal | Kept. The lost value still fails, and the last read must return nil. |
| Forced failovers | Pass `--confirm-stopped` | Kept. `revocation_test.go` tests the refusal without it. |

No mutant was deleted or marked redundant. Each row that left the known issues has a passing test, concerns deleted code, or is a stated limit.
One fixed row, the late switchover, was still listed. Four rows have no test: memory beyond the budget, gaps on a shared disk, fsyncs of 3 s, and failures beside large writes.

In that run of `test/faults`, on a machine with a load average of 165, 70 tests passed and `TestIncident02StalledPrimaryWakes` failed: a primary with a frozen disk kept its role for 34 s.
The simulator showed a likely cause. With two unhealthy followers 9663aa7 handed over, and the new rule never did. After the fix, which `TestPrimaryWithHungDiskHandsOverBesideUnhealthyVoters` tests,
the unchanged test passed in one run under the same load.
