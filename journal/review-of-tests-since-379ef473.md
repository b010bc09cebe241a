# Review of the tests since 379ef473

**Problem.** Splits, accounts and fair shares arrived at once, and each could pass by relaxing a test. The reviewer, a model that wrote none of them, read every change to an existing test, the checker and the benchmark's
final check, except those in `internal/testing`. It also read the new tests with real processes, and repeated the new tests of the gateway, routing, discovery and the server 30 to 180 times. It did not read every new unit test.
No change hid a wrong answer of the product. Nobody has reviewed the reviewer's own changes.

## Changed

| Change or test | Experiment | Verdict |
|---|---|---|
| After a split, the checker accepts a later shard in any token | Without that allowance, both fault tests of splits fail: a stored payment has only a GTID, and the read-back adds the first shard. | **Narrowed** to transactions in a forked epoch. It would have passed a retry that names the child for the source's transaction, which the product once did. Each token must now also name the shard whose feed has its epoch. |
| The checker compares the feed only up to a move | No consumer had to reach the move. | **Replaced:** one consumer follows the split's line into the child's feed, and must reach the last acknowledged write there. |
| `TestSaturatingAccountsShareByPriority` allows a ratio of 2 to 5, for 2.5 to 3.5 | Over 2 s the ratio was 2.1 to 4.1 in 124 runs. Over 10 s it was 2.7 to 3.4 in 241. | **Replaced:** it measures for 10 s, and allows 2.5 to 3.7. |
| New: `TestRoutesArriveWhileSourcesFail` | It failed in 4 of 184 runs: a random delay followed the timeout of a silent source. | **The product changed**, and omits that delay. The unchanged test then passed 182 runs. |

## Kept

| Change | Reason |
|---|---|
| `WriteUnreplicatedTailToDisk` replaces `WaitForTailOnDisk` | Stricter: it waits for the test's own write, where any write of the load was enough. |
| `WaitForSuccessor` needs a direct write | Stricter: only that names the node that acknowledged. |
| Placement tests count by host | The policy changed. The counts are exact, and shards with hosts of their own are still counted by zone. |
| Direct redis-py may reorder after a crash | Its source confirms the cause. It also repeats a pipeline one command at a time after a lost connection, so avoiding `MOVED` would not help, and no node sees the skipped command. Each request must still execute once. |
| The checker counts `cause=overload` as a refusal | The manual defines it so, and the checker verifies that the attempt had no effect. |
| With spare nodes, the checker's foreign token has an earlier epoch instead of a later one | H7 lets a child serve a later token of its source. That now applies only while the recorder sends a source's token to the child's nodes, which `cascade check` never does. Otherwise the epoch is a future one again. |
| `TestClientsFollowSplits` has a failure timeout of 5 s | It injects no fault of a node, and its assertions are the same. `TestSplitSurvives…` covers elections with the default. |
| `TestOverloadIsRefusedAndSparesOtherAccount` allows 250 ms, for 120 ms | The old bound was inside the variation: 3 of 125 runs had 125 ms, and none had more. |
| The shedder's test expects four refusals in twice the time, and has no case of a gateway | Both follow changes of the design. `TestBacklogOfSharedUpstreamIsRefused` covers the gateway. |
| The payers of `test/channels` | Moved into functions, with the same load and assertions. |
| The gateway's fixture dials a buffered socket | That is what the command uses. No assertion changed. |
| The example's statements are compared by amount, and the test of its feed consumer is gone | The consumer is gone too. The order is now checked, and `test/ledger` checks the other fields. |
| The benchmark compares the replicas of a tag's present shard | A run with splits has a tag on each side, so it compares both. |
| `TestRepairPassesMovedAccountsAfterAnImposedFork` passes `--accept-unshared` | It first requires the new refusal, and expects the same balances. |

`TestLibrariesFollowSplit` allows no error under the default failure timeout, so an election on a starved machine may fail it. That was not tried.
Each test that `docs/known-issues.md` names exists. The review ends at 13ae8aef.
