# A retry waited for a settlement that had passed

**Found by** a reviewer, which is a model, by reading the change that moved the building of replies off the executor. No release has it.

**How it showed.** If the retry of a pending `ATOMIC` and the settlement of its group committed together, the retry waited for the whole credit timeout, and then answered `pending`. It was shown only in a unit test.

**Cause.** A reply's job registers its wait with the dispatcher. The batcher ran all of its completions first and the jobs last, so the dispatcher had finished the group before the wait existed.

**Fix.** A completion that follows a job starts the next batch. Jobs still run after their batch's writes, so they delay no delivery of their own frame.

**Test.** `TestScheduledJobPrecedesLaterCompletion`.

**Cost.** Two frames that are released together can take two writes to a peer instead of one. That was not measured by itself.
