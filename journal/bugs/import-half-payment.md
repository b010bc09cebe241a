# A refused payment stayed in one statement

Found by a tester, which is a model. The payer's account was refused, and the payee's statement had the payment without a record.

**Cause.** The two sides were sent independently.

**Fix.** A pass before the first line asks the cluster whether it would refuse either side. Only if something changes between the passes can one side be stored, and the refusal then says so.

**Test.** `TestImportedHistory`.

**Cost.** A third request for each payment; [the design](../import-export.md#both-sides-or-neither) has the times.
