# Review of the changes since 1260b2d9

**Problem.** The work on many shards added caches and concurrency to the path of a payment, and changed tests together with the product.
The reviewer, a model that wrote none of it, read every change to an existing test, oracle, mutant and `.ci/run` from 1260b2d9 through d08d2b39, and the riskier changes of the product since 39077dc4.
It ran one test of its own, and no seeds, mutants or tests on processes. It found no change that hid a loss or a wrong answer.

Every test and mutant of 1260b2d9 still exists by name, and the text of each mutant occurs once in its file. No checker of the simulator changed.

## Changed

| Change | Objection | Verdict |
|---|---|---|
| `TestFewChannelsDelayNoFailover` had 3 channels instead of 7 (a2001ebe) | The same commit raised the cost of a channel, and named neither the test nor the slower failover of 5 to 8 shards. | **A second test** has 7 channels, and [the journal](replacement-cost.md) has the cost. Its limit is 65 ms instead of 35: the product is slower there by design. |
| `Schedule` ran a reply's job after all completions of a batch (ea9455f6) | A retry that committed with the settlement of its group missed that outcome, and answered `pending` after the credit timeout. | [**Fixed**](bugs/wait-registered-after-settlement.md), with the reviewer's failing test. |
| A rewind removed whole batches of the destination's journal | It did not check that the source could replay the entries in them that both ends share. | [**Fixed**](bugs/rewind-reverses-credits-that-cannot-be-replayed.md): the repair refuses first. |

## Kept

| Relaxation | Reason |
|---|---|
| The simulator's last operator passes `--allow-unshared` after the refusal of an abandoned log | It does so only after that refusal, once every node runs, and the recovery then is the one that ran before the refusal existed. The audit of the channels has no new exemption. **A needless refusal of that kind would pass there.** Tests of the planner assert the cases without one. |
| The simulator's repair reverses entries | It runs the product's new repair, and the same checks of the balances follow. |
| The simulator waits for the executor's prefetch before it replaces the engine | That removes a data race of the simulator. |
| `.ci/run` starts half as many packages of fault tests at once | No test, limit or seed changed. The tests see less incidental contention. |
| `TestRestoreRefusesChannelToOmittedShard` accepts either direction | The error names the first such channel, and the shard may have both. The refusal and the balances are asserted as before. |
| `TestForcedFailoverCommitsWithVoterOfLostBranch` repeats `force-failover` | Only after the refusal that says to wait for a data directory, and within the test's deadline. It never bounded that time. |
| Two tests of upgrades and `TestNodeOfAnotherClusterIsNotAdvertised` wait for their setup | Their assertions are the same. The last also requires `unreachable` in every status. |
| `TestChecksumFailsIfALookupMissesARecord` damages a copy of the run | The damage and the assertion are the same, without a data race. |
| The cap of the wait for processors is 1,300% instead of 400% | It is the product's constant, which the new timeouts need. |
| `TestOutageEndsTheLimitOnTheBacklog` has a silence of 3 s | It follows the product's new constant. |
| `TestSlowDestinationGetsFewerDeliveries` has another workload | Its first round has the old bound of three deliveries beyond one a tick, and its second allows a quarter. |
| `TestClientsThatWaitForLongPipelinesAreNotRefused` runs in virtual time | It is an expected failure with the same symptom, and now has a control. No test shows that bug on processes any more. |
| `client/creditlimit_test.go` is gone | The limit that it tested was added and removed in this range. [That overload](accepted-work-first.md) is open again. |
| Two tests expect `An earlier request`, and a fake peer uses the new type of stream | The message changed, and the assertions are the same. The fake still speaks the one-way protocol of release 0.5.0. |
| Mutants follow renamed or moved code | Each has the same effect and test. |

The expected failures of fixed bugs became plain tests with their limits, or closer ones. Where a part of a bug remains, a new expected failure shows it.
`TestRecoveryNoticesSplitOfWhichNoSurvivorHasHeard` now has unreachable spare nodes, and `TestRecoveryNoticesSplitWhoseSpareNodeWasErased` shows a case without that evidence.

## The product, by reading

| Subject | Why it holds |
|---|---|
| Caches of groups, held totals and blocked credits | A rollback empties them if the transaction has used them, and a new epoch drops them. A precomputation has its own. |
| Caches of chunks and rejections | The first changes only at a frame's end, and checks the count of displacements. The second is valid only for the head's hash. |
| Overlapping settlements | An overtaken receipt does nothing, and only the newest is repeated. |
| A settlement beside a large write | Each read checks the locks. The call is then undone, and its result starts empty in each run. |
| Duplex streams | Each message checks that the peer is a voter of its shard, on dialed streams too. The compact messages fall back to CBOR for every field that they lack. |
| Absent ranges of storage | A probe records one only while its memtable is active, and a flush changes no element below it. |
| The shortened copy in an election | The other votes must win by themselves, and the log stays between theirs and the old primary's. |
| Retries before the ledger's clock | Only a `TRANSFER` whose key has a record runs there, and none passes an earlier group of its stream. |
| Release 0.5.0 | Packed legs, routes of requests, delayed refunds, rewinds and import blocks need format version 6. The id of a group is stored, and never computed again. |
