# A test killed the primary before its tail reached the disk

`TestNodesRejoinAndTokensWorkAfterManyEpochs` failed once in CI: the deposed primary rejoined, and `cascade inspect` never showed a discard. A developer, which is a model, traced it.

- **Cause:** The test was wrong. It killed the primary once its status showed a longer log. That status includes frames that are still in memory, behind the previous fsync.
  The kill removed them, so the node rightly had nothing to discard. Its log in CI shows a start and a new parent at the same GTID.
- **Evidence:** The test's first steps ran 60 times on a busy machine, and the log files were read after each kill. Without a wait, 2 of 30 lacked the tail. With the wait, none of 30 did.
- **Fix:** The test waits until the log files have the tail. Its checks are unchanged, and each run now has a tail to discard.
- **Elsewhere:** The other users of `WriteUnreplicatedTail` pause or isolate the primary, which keeps its memory.
- **Wrong guess:** That the partition took effect late. Every process sees it before the call returns.
- **Cost:** None to the product.
