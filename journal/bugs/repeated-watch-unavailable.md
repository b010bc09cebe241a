# A repeated WATCH reports a committed payment as not executed

- **Found by:** a tester (a model), on real processes.
- **Symptom:** The gateway was killed before its reply to `EXEC`, and restarted while the shard was paused. `transaction()` of redis-py raised `UNAVAILABLE` in 6 of 6 runs.
- **Cause:** `addOperation` refuses a request for lack of a node before `admitPooledWatch` checks it.
- **Fix:** A `WATCH` of redis-py gets `UNCERTAIN` wherever the gateway would answer `UNAVAILABLE`. Checking the records first would miss another gateway, and their digests need the cluster's id, which only a node can tell.
- **Cost:** During an outage, a first `WATCH` no longer learns that nothing was executed.
- **Test:** `TestRepeatedWatchOfCommittedPaymentIsNotReportedAsUnexecuted`, which showed the bug as an expected failure.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
