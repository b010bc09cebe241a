# `reconcile` approved a diverged channel

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A forced failover kept a deposed primary's log, with more unsettled entries than its successor had delivered. Before the source's first receipt, `reconcile --repair` exited 0 and left three credits without debits.
- **Cause:** The source's head has hashes only at its settled and its last entry. Between those, the audit compared the destination's journal with itself, and relied on a stop that no receipt had set yet.
- **Fix:** `Reader.AuditChannel`, which nodes and the simulator run, returns `ErrUnconfirmed` in that state. The controller repeats it for 30 s, and the receipt then stops or confirms the channel.
- **Cost:** Just after a recovery, the command waits for one receipt.
- **Test:** `TestAuditApprovesNoEntriesThatNoReceiptHasCompared`, and the mutant `reconcile-uncompared`.
