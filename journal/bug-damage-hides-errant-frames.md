# Damage hid errant frames from an election

**Found** by the simulator, in 1 of 100,000 new seeds (730003119). No release had it. A voter with forged frames in its log and storage, and a forged seal, won an election without a committed write.

**Cause.** An election takes the frames before a log's base for verified, because only a verified log is purged. [Skipping damaged frames at a start](bug-damage-at-start.md) purges an unverified one.

**Fix.** Such a start saves `has_unverified_base` first. Until a primary has verified the log, it counts as unreadable wherever another vote ends before its base.

**What failed.** Asking the log's first segment: a segment without any intact frame is removed, and its flag with it.

**Test.** `TestDamageHidesNoErrantFramesFromElection` fails without the fix.

**Cost.** The vote does not count if this log is the most advanced, and another vote of the same epoch ends among the skipped frames.
