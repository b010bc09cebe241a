# A voter with a frozen disk was "current"

**Found by** a tester, which is a model. Its shard had a warning, and its own mark on the page was green.

**Cause.** A node's health ignored its report that the log does not sync.

**Fix.** Such a node is degraded, and its detail names the cause.

**Tests.** `TestVoterWithStalledDiskIsNotCurrent`.

**Cost.** None.
