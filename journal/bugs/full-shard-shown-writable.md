# A shard that refused every payment was "writable"

**Found by** a tester, which is a model. With the disks of two voters full, the page showed a green "survives 2 voters", and `shard_writable` was 1 even with five.

**Cause.** Writable meant only that a primary led. The refusal for space was the primary's own decision, and not in its status.

**Fix.** The primary reports the result of the check that refuses writes. The shard is then not writable and has no tolerance. A full voter does not count as a successor.

**Tests.** `TestShardThatRefusesPaymentsForSpaceIsNotWritable`, and `TestFullDisksAreShownAsNotWritable` in a browser. Both set the primary's report. `TestFillingDiskWarnsThenRefusesOnlyGrowth` checks the status with disks that are really full.

**Cost.** `CascadeShardNotWritable` also fires for full disks. A primary of 0.5.0 does not report the refusal. `rolling-restart` now asks only for a working primary, so that it can still apply a setting that frees space.
