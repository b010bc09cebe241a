# After a second forced failover, a repair paid a released leg twice

- **Found by:** a tester, which is a model. Release 0.5.0 has the bug too.
- **Symptom:** A shard lost its region after it had released the legs of an `ATOMIC`, and before it had delivered one. The client repeated the request after the forced failover. A second forced failover returned to the first region.
  `reconcile --repair` exited 0, and the leg was debited and credited twice.
- **Cause:** The restore looked for an undelivered debit of the same payment as a lone credit, as a held leg, and as a promised credit of the *same group*. A retry has another group, or none.
  So it debited the retry's entry, and then sent the first group's credit as well.
- **Fix:** `adoptReleasedLeg` follows the payment's key to its group, and cancels the credit that this group awaits: it deletes a displaced one, and voids one in the channel to an earlier owner of the payee. The restored entry takes over that debit.
  The first group stops awaiting the credit, and the key follows the restored entry.
- **Rejected:** Letting the first group await the restored entry. A settlement advances only the group that its entry names, and reads no chunk of lone credits, so that group would stay pending for ever.
  Adopting a retry that its destination has rejected would refund one leg of a group whose others are paid. That retry is debited and refunded, and the released leg is sent again, as for [a lost group](repair-repeats-retried-leg.md).
- **Test:** `TestRepairPaysReleasedLegOnceAfterItsRetry`, `TestRepairPaysReleasedLegOnceAfterItsPayeeHasMoved` and `TestRepairPaysReleasedLegOnceAfterItsRetryInLargeGroup` fail in all their 43 cases without the fix.
  `TestRepairPaysOnceAcrossRandomHistories` returns four times to a random earlier history: 4 of its 100 seeds fail without the fix, and 3,000 passed with it.
  Its first version restored before a receipt had stopped the channel, which the restore refuses, in 132 of those seeds.
  The mutants are `X9-released-leg-debited-again`, `X9-released-leg-refunded` and `X13-released-leg-follows-payee`. The simulator's seeds had not found the bug. The tester's script now ends with the expected balances.
- **Cost:** One more read of a payment's record for each restored debit. A request that waits for the first group during the repair can get `pending`, and its repetition gets the outcome. No format changes.
