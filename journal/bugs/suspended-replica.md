# A replica on a suspended machine served old data

**Found** by a reviewer, which is a model, by reading. The manual listed it as an exception.

**Cause.** The age of a replica's data was measured on `CLOCK_MONOTONIC`, which stops during a suspension.

**Fix.** The protocol's clock adds the difference between `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC`, so a suspension looks like a paused process. That alone leaves the reads that wait in sockets at the resumption, which run before the next tick, so each replica read checks the difference too.

**Rejected.** Using the wall clock would make each clock step refuse reads. Reading `CLOCK_BOOTTIME` in every step costs system calls on the commit path, and a stale difference only makes data seem older.

**No fix** exists if a hypervisor stops every clock: the replica's state then equals that of one for which no time has passed.

**Test.** `TestResumedReplicaRefusesReadsUntilItIsCurrent` fails without the check of reads. It injects the difference; no real machine was suspended, and the protocol's part has no test.

**Cost.** Two system calls for each replica read and each tick.
