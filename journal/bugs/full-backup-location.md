# A full backup location was never pruned

- **Found by:** a tester or reviewer (a model).
- **Symptom:** Once the location had no space, every backup failed, even after its contents had passed `--retention`, or with a lower one.
- **Cause:** Pruning ran only after a new snapshot and its audit had both been written. The parts of each failed snapshot stayed for a whole retention.
- **Fix:** Any failed write starts a pruning that needs no write. It verifies the catalog as an audit does. The newest snapshot's age is the time for which the process
  has known it, or the lesser of what the local and the store's clock show, up to two snapshot intervals. An empty object reads the store's clock.
  A snapshot that fails for lack of space deletes its own parts, so the log can continue.
- **Test:** `TestFullLocationIsPruned`, `TestFullLocationIsPrunedWhileFollowing`, `TestSnapshotThatDoesNotFitLeavesNoParts`, `TestFullLocationKeepsItsRetention`.
- **Rejected:** pruning before each snapshot. The log's step and the audit write first, and fail before it is reached.
- **Cost:** While writes fail, one listing of the whole repository in each audit interval. A snapshot that did not fit is uploaded again from its start.
  No real bucket with a quota was tested.
