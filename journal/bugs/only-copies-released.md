# `drain` and `remove-node` released the only nodes with the data

**Found** by a tester, which is a model. Before a forced failover had its first commit, both commands released its survivors. The only voter left was
empty.

**Cause.** The checks counted the ack set, which a recovery's record does not have yet.

**Fix.** Without a working primary, a node is released only if a remaining one is known to hold its log, and never while it is a voter with data in an
unfinished recovery.

**Test.** `TestOnlyCopiesAreNotReleased` fails on 8207e64.

**Cost.** None.

**Later.** A reviewer (a model) saw that a node which fetches a snapshot counted as a remaining copy, although it may remove its storage to make room. It no longer does
(`TestNodeThatFetchesSnapshotIsNoRemainingCopy` fails without the fix). This was not shown on real processes.
