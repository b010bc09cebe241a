# Damage hid errant frames from an election

**Found** by the simulator, in 1 of 100,000 new seeds (730003119). No release had it. A voter with forged frames in its log and storage, and a forged seal, won an election without a committed write.

**Cause.** An election takes the frames before a log's base for verified, because only a verified log is purged. [Skipping damaged frames at a start](damage-at-start.md) purges an unverified one.

**Fix.** Such a start saves `has_unverified_base` first. Until a primary has verified the log, it counts as unreadable wherever another vote ends before its base.

**What failed.** Asking the log's first segment: a segment without any intact frame is removed, and its flag with it.

**Test.** `TestDamageHidesNoErrantFramesFromElection` fails without the fix.

**Cost.** The vote did not count if this log was the most advanced, and another vote of the same epoch ended among the skipped frames. A tester (a model) found that this stopped a shard of three voters with one down.

## Frames that an earlier process had verified

**Fix.** A voter now saves [its verified commit](unnoticed-rollback.md). A skipped frame up to that has matched a primary's history, exactly as a purged one has, so a vote that ends there needs no comparison.
A node also saves that commit when it stops, since the stop flushes its storage and a reboot erases its host mark.

**Test.** `TestVoterWithDamagedAppliedFramesIsElectedBesideLaggingOne`, `TestStoppedNodeSavesVerifiedCommit`, and the mutant `F3-verified-sequence`. On real processes there was no primary after 25 s before the fix, and one after 0.9 s with it.
`TestForcedFailoverContinuesFromLogWithDamagedAppliedFrames` needs a blocked election, so it now erases that commit.

**Cost.** One write of the state at a stop. The vote still does not count if the other log ends among skipped frames after the saved commit. That takes a power loss within 1 s of a flush, or an earlier release.

## Ending

The commit is now [sealed before each flush](../sealed-commit.md), which also replaces the save at a stop.
