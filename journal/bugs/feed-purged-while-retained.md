# A feed reported its changes as gone while the replica that retained them restarted

**Found by** a tester, which is a model, after two of three voters had been rebuilt from snapshots.

**Cause.** One refused connection counted as a member's answer, and a majority of `PURGED` then ended the feed.

**Fix.** The feed fails at once only if every member has said `PURGED`. Otherwise it asks the others until `RetryTimeout`, and then names them in its error.

**Test.** `TestFeedWaitsForReplicaThatMayRetainItsToken`.

**Cost.** While a member is down, a true `ErrPurged` takes `RetryTimeout`.
