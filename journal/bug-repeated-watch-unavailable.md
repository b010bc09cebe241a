# A repeated WATCH reports a committed payment as not executed

- **Found by:** a tester (a model), on real processes.
- **Symptom:** The gateway was killed before its reply to `EXEC`, and restarted while the shard was paused. `transaction()` of redis-py raised `UNAVAILABLE` in 6 of 6 runs.
- **Cause:** `addOperation` refuses a request for lack of a node before `admitPooledWatch` checks it.
- **Still open.** No fix was tried. Such a `WATCH` could get `UNCERTAIN`, as a plain write does.
- **Test:** `TestRepeatedWatchOfCommittedPaymentIsNotReportedAsUnexecuted`, an expected failure.
