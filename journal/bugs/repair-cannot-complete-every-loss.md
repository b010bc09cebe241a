# Two losses that `reconcile --repair` cannot complete

- **Found by:** a reviewer, which is a model, in the runbook of release 0.5.0. Both are open. The command fails and names the cause, and the channel stays stopped.
- **A loss from before a split.** Both ends lose a payment and agree, its payer moves, and a second forced failover brings the credit back.
  I tried giving every fork the repair of an imposed one, which is three conditions. That repaired the plain case. But the child of an ordinary fork pays at once, so a retry can execute there first.
  The payee then had both credits, 120 for 110, and the payer one debit. Existing tests failed too, and the change was dropped. A fix has to find such a retry and reverse one credit.
- **An expired journal.** The lost writes span more than `payment_retention`. The backup has the entries, but a node would have to decode its frames for the repair. That was not built.
- **Test:** `TestRepairRestoresDebitOfPayerThatHasMovedSince` and `TestRepairReplaysCreditWhoseJournalHasExpired` are expected failures.
