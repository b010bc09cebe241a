# Payments across a split

A channel connects two shards, and a split moves accounts away from either end while entries are in transit. Every debit must still be credited or refunded once. A dead destination should not delay the split,
and `cascade reconcile` must still be able to repair a forced failover. [The manual](../docs/payments-between-shards.md#splits) has the rules. The author and the tester were models.

## A moved payer

Only the last option was built, so the others have reasons and no numbers.

| option | why not |
|---|---|
| Settle the moving payers' entries before the fork | It adds two commits to the pause, and a dead destination blocks the split. |
| Open the child's channels in the source, long before the fork | It has no pause, but a destination that died before that still blocks it, and a canceled split needs the reverse step. |
| Source and child both deliver and settle the old channel | The child cannot check a hash at a number that the destination has passed. Worse, if the destination loses a rejection that the child has refunded, the source gets the entry credited. |
| The source settles, and forwards each outcome to the child | The child's payments then depend on the source. If source and destination both lose a decision that the child has acted on, no channel with the destination shows it. |
| **The child sends a takeover in its own channel** | Each channel keeps two parties, so hashes, fences and repairs stay as they were. |

The third option's hole returns with takeovers if the source can still get the old entry decided. Its deliveries therefore name the slots that it has given away, and the destination rejects those entries as moved.

## A moved payee

The old owner could forward the credit, but it would then have to answer before the outcome is known. It rejects the entry as moved instead. The first plan held such an entry until the source's routes showed the child.
That would have added the store's delay to every payment for the moved slots, so the receipt carries the split. A settlement takes 512 moved entries, against 32 refunds.

A new channel normally waits for a first receipt, which would have paused payments between the two halves. Only a recovery can have removed entries, so a shard that never had one opens a split's channels at once.

## Money in transit

After a fork both sides have the same heads and held totals. The source keeps them, and the child starts from zero. A takeover adds nothing to its channel's total, because its amount is in the origin's.
Whoever pays an amount out subtracts it from its held total, and whoever drops an entry adds it. Each transaction thus conserves money by itself, and only the sum over all shards returns to zero.

## Forced failovers

One payment can now have entries in several channels, and a repair can meet them in any order. It never debits for an entry that was rejected as moved. If it finds the payment pending in another channel, it voids that entry.

I first assumed that both sides always keep every frame up to the fork, and refused any repair of a moved account. The tester broke that within minutes: after a region's loss both sides go back before the fork, which is then imposed,
and 4,075 half payments stayed unrepaired. Forwarding those halves through the channel to the child would have needed its own protection against repetition. The child has a copy of the source's channel ends, so the
controller sends it the same batches first. It would have debited a retry meanwhile, so it waits for the source's word that all channels agree.

If the two sides keep *different* frames from before the fork, a payment between a moved and a kept slot is cut in two, and it is in no channel. Only the forced failover can prevent that, by giving both the same frames.
`cascade reconcile` [reports the range](split.md#what-no-design-removes) where that has failed.

The repair by heirs had a fault, which [a later design](failovers-around-forks.md) removes. Once the source had its batch, its channel agreed, and nothing recorded that an heir had applied it too. If a second forced failover took the heir back before that,
the source reported its agreement again, and the heir resumed without the credit.

| found by | fault | cause |
|---|---|---|
| Losing each shard in turn, at each step of four requests | A held count never returned to zero. | A restored promise that its group no longer awaited was sent on too, and replaced the awaited one. |
| The same with an imposed fork | A refund without a debit. | A takeover whose record was absent was taken for one whose record was deleted. |
| Seed 89 of `TestSplitPaymentSeeds` | A child's credit token preceded a replay. | The replay was in the source's channel, and the child's had never stopped. Receipts now carry the destination's last replay. |
| That test, with an imposed fork | A blocked amount was posted on both sides. | An imposed fork passes no refusal, and I had relied on the refusal. |
| `TestImposedForkSeeds` | A payment was credited twice. | Its takeover followed the payee to the child, and then the replay of its lost origin credited the child too. Such a takeover now waits. |
| Seed 78, without any loss | A restore to a time had a credit without its debit. | A deposed primary had loaded its successor's entry from storage, and delivered it with its own, earlier time. That needed no split. |
| Counting what the seeds reach | The repair by heirs ran in 1 of 120 seeds that were meant for it. | The fork came before the burst. With the call delayed, it runs 41 times. |
| Writing the mutants | Debiting a moved entry again passed every test. | No test lost a debit that had followed the split. |

## Refusals

A blocked amount ends through the channel on which it was blocked, which a split would separate from its payer or its account. That state needs an operator anyway, so the split waits for it.
