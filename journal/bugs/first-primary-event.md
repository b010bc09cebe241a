# A shard's first primary was recorded as a failover

**Found** by `TestLostFailoverEventIsMarked`, which failed once in CI on a busy machine: the audit log had `failover` in place of `first_primary`. No release had it.

**Cause.** The controller compares an event's epoch with the first epoch of the node's history, as of its last poll. If that poll preceded the first frame, it assumed epoch 1. That stopped being true when a bootstrap began to draw its first epoch. No other code assumes epoch 1.

**Fix.** While the polled history is empty, a promotion without a previous primary is the first.

**What failed.** The fix broke `TestTreeIsRepairedAndFailoverIsAudited`, whose fake nodes had no history and named no previous primary. They now name it, as real nodes do.

**Test.** `TestFirstPrimaryIsRecognizedBeforeItsStatusShowsAFrame` fails without the fix.

**Cost.** None.
