# A shard with one account was never idle

**Found by** a tester, which is a model. After one `ACCOUNT.OPEN`, a primary that its clients could not reach never handed over, and each of 8 pauses of 150 ms caused an election.
On disks without any free byte, reads stopped after 7 to 12 s although no client wrote.

**Cause.** The primary commits the time twice a second. The protocol took each such frame for a client's write. The frame also ignored the disk's space, and every read waited for its commit.

**Fix.** The node proposes that frame with `ProposePeriodic`, which does not make the shard busy. The executor writes none while the disk is too full even for removals, and takes no client's write until it has caught up.
Without that second rule, a hold that is placed just as space returns would count from the old time, and end early.

**Tests.** `TestWritesOfLedgerClockLeaveShardIdle` and `TestExhaustedDiskStopsLedgerClock`, each with a mutant.

**Cost.** An idle shard with accounts replaces a dead primary after the idle timeout of 300 ms, as other idle shards do. On exhausted disks, reads show holds as live beyond their timeouts, and `BALANCE AT` gets `STALE`.
