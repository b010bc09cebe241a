# A repaired capture kept its decline

- **Found by:** `TestAccountSeeds`, seeds 3300000700 and 3300000932 at e45cbbd8.
- **Symptom:** After a forced failover and a repair, the retry of a `CAPTURE` got the final `-NOHOLD`, although it was debited and credited.
- **Cause:** A deposed primary that lacked the hold had declined the capture, and the forced failover kept that frame. A repair overrides a decline
  with the same terms (X9). But a capture's terms include the payer, which only the hold names, so the decline had none and looked like another payment.
- **Fix:** The payer is no parameter of the request. Wherever a repair compares an entry with the record of a declined capture of the same hold, it ignores the payer.
  A record cannot be rewritten, so `HGET` and the export take the payer from the record of the hold's end, which the repair writes.
- **Test:** `TestRestoreOverridesTheDeclineOfACaptureWithoutItsHold`, and the mutant `X9-capture-payer`. No test reaches the same comparison in `findPendingRoute`,
  which needs a split and a second forced failover too.
- **Rejected:** ignoring the payer of every capture. A debited record with another payer is another debit.
