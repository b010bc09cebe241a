# Review of the changes since e13cca2d

**Problem.** Joint recoveries, the repair of heirs and several fixes for single seeds each changed an oracle together with the product, and so could pass by relaxing it.
The reviewer, a model that wrote none of them, read every change to a test, an oracle, a mutant and `.ci/run`, and the product's changes outside `bench/`. It found no change that hid a wrong answer, and no loss or wrong answer in the product.
That rests mostly on reading. A second model read the reviewer's own three changes, which are 531c89e6, and all later commits through 32538b7b. It found no weaker check, and [one bug of the product](bugs/pong-for-clone.md). The commits from d9438e3c to 1e4d744f change only documents.

## Changed

| Change | Why it was too weak | Verdict |
|---|---|---|
| After a forced failover, a node may take any frame of an earlier generation that the split's other side has committed | A source stays in its generation after the fork, so the child could take the source's later frames. | **Narrowed** to the source's frames before the fork. |
| A source owns a moved key in any frame that its child has | Only a gap needs that, in which the source has lost the frame. | **Narrowed** to frames that the source lacks. |
| The consent to a gap is checked when the splits end, and no longer before the payments | Payments would be excluded for a gap that arose in between, without a consent. | It is **checked at both** times. |
| The test of TigerBeetle's driver runs with the unit tests | It needs Node.js. | Its author **moved** it to the stage `compat`. |

With the first three, 100 seeds of each of the five cluster tests that have splits passed. No seed or mutant is known that only the narrower checks catch.

## Kept

| Relaxation | Reason |
|---|---|
| A damaged successor's log counts as a holder for the incarnation that it inherits | The checker reads that log itself, and the frame is synced in it. The successor acknowledges for that member (D7). Both mutants of D7 still fail. |
| Until its first commit, a grandchild's history is checked on the nearest ancestor that has committed | A source that has not committed has no ack set yet. Before this range, no child's inherited history was checked. |
| A child's oracle ignores what voters commit that were replaced before the split began | The child may then not take those frames, which is stricter. |
| Before a repair, a refunded leg may have a credit in seeds without accounts too | Only if another history of the shard has committed other frames in its place, which the checker knows by itself. No survivor can know that. Seeds with accounts allowed more, and nothing is allowed after the repair. |
| A source's second history fails no seed if the child had a forced failover, or a gap was allowed | Such a seed used to end without a check. The two final histories are now compared. |
| With an allowed gap, the sum of all balances and the payments in the gap are not checked | Such a seed used to check no payment. 100 seeds checked 2,678 payments beside gaps, and excluded 66. |
| The last simulated forced failover passes `--allow-unshared` if the planner refuses without it | That follows the product, so a needless refusal would pass. Any warning used to be enough, and the frames of reachable nodes are still required. None of 100 seeds of `TestForkLossSeeds` used it. |
| `TestForkLossSeeds` need not reach a child's own forced failover after its source's | A joint recovery replaces it, and is required. None of 100 seeds reaches the old case. |
| `TestImposedForkSeeds` requires a child's second forced failover, but no repeated repair, and that mutant names a scenario | Only 1 of 100 seeds repeated a repair. A scenario and a test on processes cover it, and the mutant fails. **The seeds hardly test it.** |
| Two tests of `test/channels` pass `--allow-unshared`, and the expected failure for different ends is gone | The product now refuses that state, and a test on processes asserts the refusal. With the flag a payment can still keep one half: see [the limit](failovers-around-forks.md#the-limit). |
| The cleanup's test no longer requires spread hashes | The memtable now bounds its probes, and its test passes. The expected keys no longer come from the product's function. |
| The memtable's test bounds the longest probe by 512, for a mean of 10 | The old test was an expected failure. The new one also checks lookups and the cursor's order in two versions. |
| The test of freed space adds up the data files | It subtracted two readings of the catalog's size. Its bound is the same. |
| `TestLibrariesFollowSplit` has a failure timeout of 5 s | It injects no fault of a node, and its assertions are the same. |
| The unit stage has a timeout of 1 h, and the race stage uses Go 1.27 | No test's own limit changed, and the gateway's race tests run on several threads again. |

## Wider than their reasons

Commit 4b7f1387 has since narrowed both to their sound part, which the second reviewer confirmed.

| Relaxation | What is sound | What is not |
|---|---|---|
| The credit beside its refund, above | The other history is that of the credit's own generation, or a later one. | An earlier history counts too. After two forced failovers of one shard, the tail that the first has lost excuses any credit between them, until the repair. |
| The simulated operator cancels a split that has not forked if a recovery of its child has begun and stored nothing | In seed 3300000572 of `TestSplitPaymentSeeds` a failed joint recovery has fenced the child, and the source is back. The split then waits until it is canceled, which the runbook now says. That costs time, and no data. | The oracle does not check that a node of the child is fenced. The seed showed a limit of the product, which was documented and not removed. |

## Product

| Area | What the reviewer looked for |
|---|---|
| The memtable's overflow index | A key in both indexes after growth, a reader with an outgrown index, a batch that splits equal hashes, a recycled table, the memory size. |
| Joint recoveries | A record that is stored without its partner's, a partner's stale fence, a group that changes after the fence. If a partner's step fails, the other shard stays fenced until the command is repeated. |
| The repair of heirs | An entry that is applied twice or skipped when a range grows or is lost. |
| A fence's evidence | Evidence that outlasts a boot or damage, or that hides another recovery's voters. |
| Elections | The changes select a timeout, answer more candidates, or end a campaign sooner. A vote still needs a higher promise, and no rule uses a lease. |
| Streams between shards | A receipt for an earlier epoch now reaches the new dispatcher, which ignores it. |
| Imports under overload | A row that overtakes a refused one of its account. The Go client refuses the rest of the call. |
| Holds, captures and the time of an agreement | A refusal that stores something, a record that is read from a reused buffer, a receipt that counts without a comparison. |

## Runs

Eleven mutants of D7, F1, H8 and X15 failed as expected. With the race detector on one or two shared cores, the new tests of holds and clocks passed 200 runs, those of streams 30, and the memtable's 3.
The new tests of lost forks on processes passed twice, those of slow fences three times, and that of an import under a rate limit five times. No new test that runs by default has a limit on wall time.
`TestConnectionsStayWithinMemoryBudget` reads a real resident size, and showed its failure at 12,000 of 20,000 connections in each of three runs.

The review ends at a7f7fb36.
