# Plain payments wait behind a refund for an unrelated large write

- **Found by:** a tester, which is a model, when it tried to break the fix that reports `ok` only once it is stored. Release 0.5.0 did not have it.
- **Symptom:** With one refused payee on a channel, each `ZADD` of 30,000 members in a third slot made that channel's valid payments answer `pending` after 1 s.
- **Cause:** `ok` now waits for the settlement, which is in order. One with a refund or a leg may write any key, and so waits for every large write.
- **Fix:** A settlement reads each key before it writes it, so the executor checks the locks at those reads. Only if one is locked is the settlement undone, and deferred until the large write has ended.
- **Not built:** A settlement that names its keys beforehand. The sender drops an entry once it is delivered, and a group's release also credits other slots.
- **Tests:** `TestRefundPassesLargeWriteOfOtherSlot`, `TestRefundWaitsForLargeWriteOfItsPayer` and `TestReleasesWaitForLargeWriteOfLocalPayee`, and the mutants `settlement-ignores-locks` and `rollback-keeps-group-cache`.
- **Cost:** While a large write runs, a lookup in its keys for each key that a settlement reads. The payments behind a refund to a locked account still wait.
