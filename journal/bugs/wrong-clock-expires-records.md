# A wrong clock expired payment records

**Found by** a reviewer (a model) by reading, and shown on real processes by a tester (a model). With two of five voters down, a primary whose clock was 2 h slow
expired all 1,000 payments at an age of about 30 s, under a retention of 1 h. [shard-clock.md](../shard-clock.md) had noted a second case: clocks that are ahead where no steady clock is saved.

**Causes.** With a bare majority, nothing corrected the slow steady clock, and it stamped frames. `FindHorizon` skipped marks that were after the local wall clock.
A node without a saved reading started its steady clock at the wall clock, and relays and readers saved none.

**Fix.** A stamp is at least the time that a majority of steady clocks has not passed. Votes carry the steady clock, which covers a winner's first frame. `FindHorizon` takes the same bound.
An unsaved steady clock starts no later than the last stored record, or else than the voters' readings. Every node saves its own.
Starting an empty voter from its snapshot was rejected: that can hold new records with fast stamps.

That first fix was incomplete, as another tester (a model) showed: a slow first primary started every steady clock 2 h behind, and so stamped records as old again.
They expired 9% early, or at once after a restore. A stamp is now also at least the time that a majority of the wall clocks has not passed, and votes carry that bound
(`TestSlowClockStampsNothingAsOldWhileSteadyClocksAreBehind`). Records then expired 2 h late instead, so a steady clock also starts at a wall time that a majority supports. In that tester's script, a record now expires after 153 s of 150.

**Tests.** The four in `internal/node/shardclock_test.go`, and `TestSlowClockStampsNothingAsOldWithBareMajority`, failed without the fix. In the tester's case, 0 of 1,000 records now expire.
The second case was not run on real processes.

**Cost.** After a restore, records expire late by the age of the last payment, which is made up in ten times as long. Each proposed frame takes one more mutex; that was not measured.
