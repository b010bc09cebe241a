# A forced failover from a log with old damage never ended

- **Found by:** the simulator's [seeds with a controller](../simulated-operations.md), in 2 of 4,800.
- **Symptom:** The most advanced survivor could not read an applied frame at which another voter's log ended. No primary was elected, and repeating the command chose the same survivor.
- **Cause:** F3 excludes a log that cannot be compared, so that the others decide. The first election of a forced failover has no other member.
- **Fix:** That election counts the unreadable log. A proven conflict still excludes it.
- **Test:** `TestForcedFailoverContinuesFromLogWithDamagedAppliedFrames`, and the mutant `F3-unreadable-source`. It was not shown on real processes.
- **Cost:** Damage can hide forged frames from a forced failover.
- **Not changed:** An ordinary election [still ignores such a log](damage-hides-errant-frames.md). Only the damaged frames link it to the other voter's last hash, and nobody has consented to a loss.
