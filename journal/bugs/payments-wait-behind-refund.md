# Plain payments wait behind a refund for an unrelated large write (open)

- **Found by:** a tester, which is a model, when it tried to break the fix that reports `ok` only once it is stored. Release 0.5.0 did not have it.
- **Symptom:** With one refused payee on a channel, each `ZADD` of 30,000 members in a third slot made that channel's valid payments answer `pending` after 1 s.
- **Cause:** `ok` now waits for the settlement, which is in order. One with a refund or a leg may write any key, and so waits for every large write.
- **Why the fix stays:** Without it, a payment that had got `ok` could read as `pending` again, and a condition on it failed for good.
- **Not built:** A settlement that names the slots that it writes. The sender drops an entry once it is delivered, and a group's release also credits other slots.
- **Test:** `TestRefundPassesLargeWriteOfOtherSlot` is an expected failure for the cause.
