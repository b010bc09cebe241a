# `restore --time` could omit a payment of the last second

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A donor was cut off just before the last read, and a restore to the listed time lacked an acknowledged payment.
- **Cause:** The backup took `lag_ms` for a bound, which an idle replica rounds to 0. A primary always reports 0, even a deposed one.
- **Fix:** The backup also takes the age of the node's `current_at`.
- **Test:** `TestDonorIsCurrentOnlyAsOfItsLastHeartbeat`.
