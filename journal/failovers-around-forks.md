# Forced failovers around a fork

**Problem.** Three wrong results were known, all after a forced failover to a log from before a split's fork. The rules are now [H8](../docs/protocol.md#splits), [X15 and X16](../docs/payments-between-shards.md#splits).

1. The other side's voters returned with frames that the first side had lost, so a payment kept one half. The simulator ended 15 of 200 seeds of `TestImposedForkSeeds` there without checking a payment, and 3 more because the source had two histories.
2. To pass seed 158, an oracle had copied the planner's rule that logs which the other side's recovery had replaced do not count.
3. A second forced failover of the child lost its part of a repair, and nothing reported that.

The author was a model. Only the chosen options were built, so the others have reasons and no numbers.

## The same end on both sides

The old design recovered one shard at a time, and warned the operator to recover the other before its voters started. Nothing enforced that.

| option | verdict |
|---|---|
| Repair the halves from the longer side's log | The frames may be purged. Groups, holds and captures would each need a second, partial execution, and the shorter side has meanwhile reused the numbers of channel entries that the longer side's takeovers name. |
| The returning side refuses to serve once it hears of the difference | Its storage cannot go back, so the only exit is still a correction by hand. It hides the wrong balance, and does not prevent it. |
| Require that the other side is recovered first | That only swaps the sides: whichever is second can have its voters return. |
| The side that is recovered first waits until the other has imposed its end | It works, but changes the replication protocol, and the longer log must come second. |
| **Store both records in one transaction** | Returning voters of either side are then replaced voters, which the protocol already fences and whose lost writes `cascade reconcile` already repairs. No node needed a change. |

The price is that `force-failover 0` may force shard 2 over too, and discard what its lost voters acknowledged after the fork. The plan says so, and those voters need their own confirmation. That only happens if no survivor of either side has the fork.

The planner used to guess the other side's end from whichever of its logs were reachable. It now either knows that end from a log of the present history that has the fork, or decides it for both, or refuses.
That also settles seed 158's kind. There the other side's chosen log was unreachable, and only a replaced node had frames that its history kept. The planner cannot know which replaced frames that history has, so no choice of frames is right.
It now recovers that side again, from the best of all its reachable logs, or refuses. The oracle again requires the frames of every reachable node, as far as the other side's history has them.

| found by | fault | fix |
|---|---|---|
| Asking why the source could have two histories | A deposed primary's log can have a fork that its successor discarded. The old check accepted any log beyond the fork. | A fork that was not imposed counts only if it is the committed one. |
| reading | The controller chose the shared frames before the fence, and the simulator after it. | Both decide after the fence. |
| reading | The store refuses a transaction that writes a key twice, and each child raised the limit of shard numbers. | Only the highest does. |
| A test on processes | A revised plan lost its lines about shared frames, and with them the warning. | Each revision has them. |
| Seed 22 | The oracle required the frames of a partner's voter that had started between the fence and the write. No controller can see that node, and the oracle never required it of the shard's own voters. | A partner's survivors are those that answered its fence. |
| Seed 3300000338 | With `--allow-unshared`, the source dropped frames that the child's only survivor had. Taking them needs a primary of the child, which one node cannot be. | That is refused until more nodes run, or the operator has stopped that one. |
| Seed 3300000572 | A joint recovery failed after it had fenced the child, the source then elected by itself, and the split waited for ever. | None in the product: the operator cancels the split. That has run only in the simulator. |
| Seeds 3300000100 and 3300000135 | The oracle gave a child the commits of voters that a recovery had replaced before the split began. Such seeds used to end early. | It ignores those commits, so a node of the child that took one would fail. |

### The limit

Let no reachable log have the frames between the survivors' end and the fork, while the other side may have them. Take two runs that differ only in whether those frames hold a payment from a kept slot to a moved one.
The survivors see the same in both, so they serve the same balance, which is wrong in one run. A system must therefore wait, or serve a balance that may lack its half. Cascade waits, unless the operator passes `--allow-unshared`.

The proof does not exclude a later repair, once the other side is back and still has its log. That is the first option above, and is not built. The difference is [detected](split.md#what-no-design-removes).
In such seeds the simulator now checks every payment that does not occur in the unshared frames.

## A repair that is owed

The controller used to send each batch to the heirs first and to the source last, so the source's agreement stood for both. That record lay outside the heir, and survived the heir's loss.

| option | verdict |
|---|---|
| Repeat the heirs' repair after each of their recoveries | The source's agreement has erased which entries were concerned, and a replay from the start of the channel has expired. |
| The heir compares its copies of the ends with the source's | The source's ends advance with later payments, and debits have no position on the heir. |
| Forward the halves through the channel to the child | A second repair of the source would forward them again. |
| **The source records a range of entries for each heir and end, and the heir records how far it has applied it** | Each record commits with its repair. What is owed is their difference, whoever has lost what. |

The source now comes first, which removed the two-step repair call. An heir refuses a batch that does not continue its range: it used to skip ahead, so a loss in the middle of a repair dropped credits too.

I then found one more case by reasoning, and reproduced it: the source loses its repair, and the payer's shard loses the debit or only its settlement. Both ends agree, and only the heir has the credit. The payer had 100 and the payee 126, in place of 70 and 126.
My first change only reported that, and could have reported it falsely, because a range ends with a batch, and batches differ between repairs. Now the heir journals what it applies, and the source asks its heirs before a channel agrees (X16).

Asking after every imposed fork would make the source's channels depend on the child. The source cannot tell from its log that it has lost a repair, but its generation shows that it has been recovered twice, so it asks only then.
It asks through receipts and not through the heir's deliveries, because a delivery carries a survey that can be a second old.

Seed 20 of the new second failover found an older fault that needs no split. A repair restores a group from one credited leg, and releases the others. Those entries listed only the legs that the group still held,
so a second loss restored a part of the `ATOMIC`: in `TestGroupIsRestoredWholeFromALegThatARepairHasReleased`, the first leg vanished. The group now keeps the restored entry's list.

## Tests

`TestMoneyIsConservedIfVotersOfChildReturnAfterForcedFailoverOfSource`, `TestMoneyIsConservedIfOnlyTheSourceLosesFramesBeforeItsFork` and `TestRepairOfChildIsRepeatedAfterItsSecondForcedFailover` run on processes.
The second was an expected failure that built the different ends by hand, below the planner. That state now needs `--allow-unshared`, so the test asserts the refusal, and the balances after the child has started.
X16 has only `TestCreditsThatOnlyAnHeirHasArePaidOnce`, which runs the commands and dispatchers without replication.

No seed ends early for a source with two histories any more. That needs a forced failover of the child, `--allow-unshared`, or a canceled copy, whose nodes the simulator then switches off.
My first ledger for seeds with unshared frames failed 10 of 100 seeds by its own fault: it read the inherited frames of canceled children, and a shared frame once for each child.
With that corrected, one of the ten showed the partial group above, and passes with its fix.

At 77ded001, 100 seeds each of six cluster tests passed. Those of `TestImposedForkSeeds` had 68 records in joint recoveries, 19 refusals, and 9 allowed gaps, beside which 2,678 payments were checked and 66 were not.
An heir's repair ran 10 times, but only once after its second forced failover, and 8 times in an earlier run. So the mutants of X15 and X16 use scenarios, and not seeds.

## A credit beside its refund

Seed 3100000014 of `TestLossSeeds` had a payment both credited and refunded. A forced failover had kept a deposed primary's credit, which its lost successor had rejected. The survivors look the same whether or not that successor existed,
so only the source can show it. The channel stopped, and the seed failed in the check before the operator's repair. With that check passed, the audit found the other outcome behind the lost credits, and the replay reversed it.

The oracle already allowed that state before a repair, but only in seeds with accounts, and there for any credit from before a lossy recovery. It now allows it in all seeds, and only if another history of that shard has committed other frames in the credit's place. After the repair it allows nothing.
Later commits have changed what that seed does, so `TestRepairReversesCreditBehindLostCredits` keeps the case. At 610e8c65 the seed passes with the new oracle.
