# The retry of a row that an import had refused as expired paid twice

- **Found by:** a tester, which is a model, when it tried to break the import's fixes.
- **Symptom:** After `payment_ids` had returned from `uuidv7` to `any`, a row before the time horizon was refused, and its retry paid.
- **Cause:** Two checks refuse an old row, and only the one for `payment_retention` stored a digest. The horizon refuses only retries whose key has a time.
- **Fix:** Without timed keys, every `EXPIRED` of the import's check stores the digest.
- **Not fixed:** Under `uuidv7`, a refused row whose id is newer than the horizon, although its time is older, leaves no digest. By reading, its retry pays, like that of any other refused row.
- **Test:** `TestPaymentBeforeTimeHorizonCannotPayAgain`.
