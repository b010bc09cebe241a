# The commit and the end of the log in `log/synced`

**Problem.** Three known issues had one cause: what a node knew about its log reached the disk later than the log did, or in one sector only.

- The verified commit was saved once a second. Replicas that lost power within that second could not disprove a voter's rollback, and an acknowledged write was lost.
- For the same reason a restarted node could not prove that its flushed storage was committed, so a refill had no donor.
- One bad sector in the log or the sync point cost a voter its vote, because nothing said how far the log had reached.

**Decision.** The record that every sync already writes gains the last epoch and the verified commit, and a copy on the next page. It is 80 bytes, so it still fits a sector.
A flush of storage and a stop rewrite it if its commit is behind. A damaged voter keeps its predecessors, and sends the sealed GTID in its ballot as the least end of a log that it
will vote for (D7). E12 already had that field, so candidates needed no change.

| detail | why |
|---|---|
| The sealed commit is limited to the synced frames. | A node knows commits of frames that it has not synced. After a crash, such a commit is beyond the log and verified nothing. The saved state and the shared-memory watermark have that flaw, so donors and log comparisons fall back to the seal. |
| The copy is used only if no segment is newer than it. | Release 0.4.0 updates only the first record, so a rollback leaves an old copy. |
| D7 needs format version 5. | 0.4.0 would drop the limit from the state and keep the predecessors. |
| Status hides the inherited names while the limit holds. | A forced failover reads them to say that no write is lost. |
| The limit does not apply to acknowledgements. | They state only what the node has now. |

**What stays.** If only the damaged voter and a dead primary had the last frame, the shard waits, even if that frame was never committed. The survivors cannot tell.
A voter learns of a commit after it has synced the frame, so in an idle shard its last commit still reaches the disk by the periodic save.

## The cost of the second page

`BenchmarkSync/payload_size=4096/filled`, alternating, on four cores of a busy virtual machine. The figures are each run's median, in µs for a whole sync of the log.

| | runs | median |
|---|---|---|
| one record | 704, 641, 633, 484, 537, 592, 524, 805 | 613 |
| two records | 640, 707, 663, 534, 539, 583, 561, 628 | 606 |

The second page was slower in five pairs of eight, by 2 to 66 µs, and faster in three. The runs differ by more than that, so its cost is below what this machine can show. It adds 4 KiB to each sync.

[A commit with one fsync](single-fsync.md) moves this record into the segment.
