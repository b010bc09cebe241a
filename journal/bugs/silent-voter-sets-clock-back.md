# One silent voter of five set the shard's clock back without a bound

**Found by** a tester, which is a model. With one voter powered off, the steady clocks lost 0.22 s each second, so records expired ever later.
When the voter returned after a stall of writes, a hold of 9 s ended after 8.0 to 8.5 s.

**Cause.** An exchange waits 2 s for the silent voter, and then took the other readings for fresh. Each voter set its steady clock back to them, in every round.

**Fix.** `EndExchange` advances each reading by the time since it arrived. An answer can also be old when it arrives, so no clock is set back by less than the slowest answer's delay.
The exchange and its schedule have moved from `node` to `shardclock`, where the simulator runs them with silent voters and saved clocks.

**Test.** `TestSilentOrSlowVotersSetNoClockBack`, which the mutant `clock-stale-reading` fails.

**Cost.** None in speed or format.
