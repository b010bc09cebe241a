# The repair's list of overdrawn accounts was wrong, and was in the log

- **Found by:** testers, which are models, on release 0.5.0.
- **Symptom:** A payer had spent a lost debit again with a `HOLD`. The repair gave no warning, and the capture then overdrew the account. Another was named although the same repair refunded it, and the runbook's advice would have created money.
  The output had five accounts at most. The rest were only in the primary's log, which is to hold no keys.
- **Cause:** Each restored debit was judged at once, by the balance alone. A reversed credit was not judged at all. The verdict travelled in the operation, which is one value in the store.
- **Fix:** The repair's own transaction notes each account that it leaves with less available than its floor and 0, and each debit without a record. Once every step has succeeded, the command reads the notes in pages, and the primary checks each account again.
  The list thus survives a canceled repair and a change of primary, and neither the operation nor a log has a key.
  The command could have sent the accounts of its half payments instead. That would have missed a group's local legs, and let a controller's certificate ask about any account.
- **Test:** `TestRepairWarnsOfAnOverdraftBehindAHold`, `TestRepairWarnsOfNoOverdraftThatItsLaterStepsEnd`, `TestRepairWarnsOfAPayeeThatHasSpentAReversedCredit`, `TestRepairListsEveryOverdraftOfItsRecovery` and `TestViewerGetsNoKeyOfOverdrawnAccount`.
- **Cost:** A note keeps its key for ever. Release 0.5.0 ignores it. Each later repair names the account again while it is overdrawn, until a repair after that shard's next recovery makes notes of its own. The fields `overdrafts` and `unrecorded` have left the operation's losses.
