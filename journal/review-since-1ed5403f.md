# Review of the tests since 1ed5403f

**Problem.** The fixes for release 0.6.0 changed tests and oracles together with the product, and so could pass by relaxing them.
The reviewer, a model that wrote none of them, read every change to an existing test, oracle, mutant, simulated workload and `.ci/run`, and the new tests, from 1ed5403f through 36abfea8.
It read the product only where a verdict needed that, and ran no test on processes. It found no change that hid a loss or a wrong answer.

## Changed

| Change | Why it was too weak | Verdict |
|---|---|---|
| `TestAccountUpgradeSeeds` checked no hold for lateness, and allowed the clocks' spread for earliness | Only holds from before the activation need that. A hold horizon that never became monotonic passed. | **Narrowed.** 100 seeds now check both bounds of about 2,600 holds, and catch the new mutant `hold-no-conversion`. `.ci/run` runs 100 of them instead of 30. |
| `WRONGTYPE` counted as a true decline of any payment | It only stood in for the error of a payee that holds text. | **Narrowed** to that error and such a payee. |
| A lost voter need not be replaced if the layout lists it as unfenced | That took the product's word, also in seeds without a forced failover. | **Narrowed** to seeds in which one has started. There it still reads the layout. |
| `TestSecondForcedFailoverRestoresNoDiscardedWrite` took any failed step of its scenario for the expected failure | A broken first failover would have passed. | It **names its symptom**. |
| Redundant mutants ran 200 seeds of two new tests of several shards | That was only slow. | They run 10, as of the others. |

With these, 100 seeds each of `TestAccountUpgradeSeeds`, `TestLimitSeeds`, `TestReplacementSeeds` and `TestReplacementRecoverySeeds` passed. No second model has read these changes.

## Kept

| Relaxation | Reason |
|---|---|
| A hold may be late by the time that the last write of the clock took to reach the next writer | The checker measures that itself, and it replaces the spread of all wall clocks, which was often an hour. **It is wider than the product needs:** it covers a whole partition, and after a restart it lasts until the first write. `TestHoldAgesThroughPartition` and `TestHoldAgesThroughFailovers` have the closer bound. |
| A hold from before format version 6 has no upper bound | The old bound held only because the simulated steady clocks restarted at the wall clock. The lateness is a known issue, with an expected failure. |
| Seeds with a retention of 1 s cap holds at 5 s | A live hold now stops expiry, which those seeds are to reach. Seeds with 5 s keep the endless holds. |
| The last replies are checked only once no replaced history has a primary | Seed 37 of `TestAccountSeeds` had checked a reply of a voter that the operator had falsely confirmed as stopped. The wait fails after 30 s, and S5 still fails such a reply without a confirmation. |
| A restored disk with a damaged log counts as reaching the end that it had before the damage (da6ac3f9) | That is D7, which the product followed before: its vote counts for no shorter log. The commit names no seed. Without the change, 3,000 seeds of `TestSeeds` and the default seeds of four other tests pass too. |
| The simulated operator of `recover-store` confirms the earlier processes of running nodes | Six seeds of `TestRegionSeeds` met a new refusal, which is right. A needless refusal of that kind would now pass there. `TestStandbySeeds` confirms only what it has stopped. |
| A leg that a client has sent alone may have a debit transaction of its own | Only `TestLegRetrySeeds` sends one, and the number of debits must still match. |
| A spare node need hold only the part of its start that a forced failover has kept | The checker takes that from its own history. |
| The mutant `X3-ok-for-other-entries` is gone | `ok` now waits for the settlement, whose own comparison has a mutant. **No test of `outbox` fails without the sender's comparison**, which remains. |
| The mutant `S5-unrevoked` names `TestStandbySeeds` | One of 211 seeds of `TestOperationSeeds` caught it. The mutation is the same. |
| Three tests of a stalled source expect `pending` instead of `ok` | `ok` now needs the stored settlement. `TestOKStaysOK` and the simulator check that. |
| Four tests expect a write behind a refused one to be refused too | The order of a pipeline needs that. Each still checks the write's result, in the next burst. |
| A delivery to an exhausted disk gets a receipt instead of an error | The test still requires no credit, and now a credit on a disk that is only full. |
| Voters that have all moved need a confirmation, and a recovery without a store undoes no fork | The old tests asserted the two bugs. Their replacements assert the refusals. |
| Three tests of the planner give their voters a membership, and the upgrade's fixtures confirm their stopped nodes | A lossless recovery now needs that evidence. Other tests assert the refusal without it. |
| `TestChildTakesNoSnapshotFromAfterTheFork` waits for the rebuild before its 7 s | The search's order is random. The 7 s now all fall into the rebuild, which is stricter. |
| A controller that has never read the store reports an unknown tolerance | It lacks the layout. The test requires the same primary as before. |
| Release 0.5.0 may delete its ballast files in a directory that it refuses | That binary cannot change. Every other file must be the same, and the other releases have no exemption. |
| The import refuses every row labelled `Total`, accepts two-digit years with `--date-order`, and keeps nanoseconds | Each is the fix of a bug of the import. Its check for formulas is stricter, and applies only to CSV. |
| The tests of `cause=clock` run at format version 5 | Version 6 needs no other voter's clock, which a new test asserts. |
| The slow node of `TestBacklogOfSharedUpstreamIsRefused` spends no time on a refusal, and `duplicate` counts as paid | The test was wrong: it could end while its node still worked, and failed so in run 16 at 1ed5403f too. Each key is sent once, the bounds are the same, and a new check compares the balance with the replies. 60 runs of 60 passed. |
| The expected failure of a primary with one nearby voter searches up to 20,000 timings, and the mutant `C2-promise-not-raised` names a test of 100 | Each relied on one seed, which a new random draw had moved. The symptom and the mutation are the same, and any other violation still fails. |
| `TestRegionFailoverKeepsForkThatSourceHasLost` stops the distant nodes during the split instead of before it | A split no longer forks while a region has never heard of it, which a test of the planner asserts. The nodes still lack the fork. |
| Three tests of splits wait for the leading controller's view, or for an opened log | These are preconditions, and their assertions are the same. |
| The simulator counts a reachable node of the source as knowing the split | It does not simulate the delay of routes. The mutant `H9-uninformed-region` names a test of the planner. |

`waitForFork` has lost an exemption, and `.ci/run` only gained: a release to upgrade from, seeds, and no cached results.

## New tests that depend on the machine's speed

None of these was seen to fail, or was run here.

- `TestClientsThatWaitForLongPipelinesAreNotRefused` is an expected failure that needs an overload. It fails on a machine that reaches none.
- `TestRestoreRefusesChannelToOmittedShard` sleeps for 1 s to outlast a heartbeat.
- `TestExportWaitsOutRateLimit` passes without meeting the limit on a machine that reads fewer than 2,000 keys a second.

## A remainder in the import

Since 36abfea8 the payee's side accepts the preparation of a line before its time horizon, and still refuses the line itself.
If an earlier `payment_ids=uuidv7` has left the two shards with different horizons, a payment between them can be in the payer's statement only.
No money moves, and the payer's record stops a retry. This rests on reading, and has no test.
