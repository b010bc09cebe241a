# The epoch table

**Problem.** A GTID set keeps 32 epochs exact. A node that had missed more, and whose fork every log had purged, could not tell its replaced frames from committed ones, and dropped both.
Reading that code showed two more cases. A running node that took a snapshot saved no discard at all. And a discard that a summary hid was listed as excluded after any later recovery, although it might be committed.

| option | result |
|---|---|
| Never summarize | Rejected: the set travels in announcements, subscriptions and segment headers. |
| An element that the primary writes in each epoch | Rejected: it needs an activation, a transaction before the first write of each epoch, and leaves out the 32 epochs that are still exact at the upgrade. |
| An element that each replica derives | Rejected: replicas that upgrade at different times would differ in `cascade verify`. |
| A catalog record that each replica derives when the set summarizes an epoch | Chosen. Snapshots carry it, no checksum includes it, and earlier builds ignore it. Each record names both ends of its epoch, so a gap only leaves a summary. About 100 bytes an epoch. |

`gtid.Set.Expand` turns the summaries back into epochs, and the existing comparisons do the rest. The bisection against donors' logs went: it asked them one at a time, and served only epochs that now precede the table.
For those, the frames after the node's verified commit are kept and listed as `undecided`. Without a saved commit that is the last 256 MiB, since a primary leaves at most 8 MiB and one frame uncommitted.

**A report that was no bug.** A tester (a model) saw excluded transactions whose payments existed. `TestInspectListsReplacedWritesOfPurgedFork` compares the GTIDs on real processes:
of 9 excluded payments 5 existed, each under another GTID, because its client had retried. The manual now says so.
