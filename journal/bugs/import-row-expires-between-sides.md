# A row that expired between the checks of its two sides paid twice

- **Found by:** a tester, which is a model, when it tried to break the fix in [expired-import-row-pays-twice.md](expired-import-row-pays-twice.md).
- **Symptom:** With `--amend-history` and a history of 1,000 payments/s across the end of `payment_retention`, the retries of 62, 56 and 30 refused rows paid again in three runs.
- **Cause:** Each side compared the row with its own present time. The payer's side accepted it, and the payee's side refused it 30 to 60 ms later. Only the payer's side stores a digest.
- **Fix:** Without timed keys, only the side that stores the digest refuses a row for its age.
- **Rejected:** Exempting the payee's side from `payment_retention` alone. The time horizon of the payee's shard can refuse alone in the same way.
- **Cost:** A reviewer, which is a model, found by reading that the payee's write still refuses a line before its horizon. A row between the horizons of two shards then reaches only the payer's statement. The payer's record stops its retry.
- **Test:** `TestPayeeRefusesNoPaymentForItsAge`.
