# An old receipt let the journal of a lost credit expire

- **Found by:** `TestRetentionLossSeeds`, seed 3300000276 at e45cbbd8.
- **Symptom:** A destination lost a credit in a forced failover. The source then expired that entry's journal, so no repair could replay it.
- **Cause:** Journals age from the time at which the ends of the channels last agreed, and that was the start of any settlement that left the channel open.
  The source had no quorum for 5 s, and then settled a receipt from before the loss. The next receipt showed the loss, but its delivery
  preceded that settlement, so it was ignored as possibly overtaken. Both counted as agreements of the present.
  It takes an outage of the source of about `payment_retention`, which is 2 to 4 s in that test.
- **Fix:** Only a settlement that has compared its receipt counts. The time is that at which the receipt's delivery was sent, since the destination has answered after it.
- **Test:** `TestLateSettlementDoesNotAdvanceAgreementTime`, and the mutants `journal-late-settlement` and `journal-uncompared-receipt`.
  The simulator's check `journal` had allowed a second between a receipt and its settlement, and now allows none.
