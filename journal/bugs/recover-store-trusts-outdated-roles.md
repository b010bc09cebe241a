# `recover-store` lost payments without consent after `move-region`

**Found** by a tester, which is a model, on release 0.5.0. The new voters died with the store, and the last primary restarted on a copy from before the move. The command printed that no acknowledged write was lost, and lost about a hundred.

**Cause.** A reader that named a primary counted as proof of the roles. The cluster file's voters, now readers, passed for the verified ones. An old voter that had missed the move would have misled it too.

**Fix.** The roles are known only from a membership in the most advanced log. Otherwise every node counts as a voter, restarted ones too.

**Test.** `TestLosslessRecoveryNeedsMembershipOfLatestLog`, and the mutant `S6-old-membership`. Three older tests had voters that reported no membership, which no real voter does, and now use a fixture that does.

**Cost.** In that state a dead reader makes the command ask for consent.
