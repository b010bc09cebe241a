# Damage found at a start cost a voter its log and its vote

- **Found by:** testers (models), on real processes.
- **Symptom:** One flipped bit in Pebble's manifest, or in a frame that storage already held, made the voter start as a new incarnation. With another voter down, the shard stopped.
- **Cause:** `FindRestart` treated damaged storage like a damaged log, and moved both to quarantine. `wal.Open` ended the log at the first invalid record of any segment that it verified.
- **Fix:**
  - Only storage moves to quarantine, and the node refills it as it does after making room for a snapshot.
  - After a restart of all nodes none may donate until there is a primary, which may need this vote. So a donor also serves a node whose log covers the donor's storage.
    That log's chain hash verifies the snapshot.
  - `wal.Open` searches a damaged segment for the record at storage's position. If everything after it is intact, the log is purged up to there.
  - The search for the same mistake found that a node without storage dereferenced its missing instance when a donor had a higher format version.
- **Test:** `TestVotersWithDamagedManifestsKeepTheirVotes`, `TestOnlyDamageAfterTheAppliedFramesCounts`, `TestUnreadableAppliedFrameIsPurgedAtOpen`, `TestDamagedAppliedFrameHidesNoLaterDamage`.
- **Failed attempt:** The first version blocked a forced failover, on real processes. The only donor was ahead of the damaged voter's log, and a node that waits for storage cannot be fenced.
  A fence now makes it quarantine its log and start empty (`TestFenceEndsARefillWithoutDonor`).
- **Cost:** None on the commit path. A log that ends in replaced frames needed a second snapshot until [a later fix](refill-fetches-twice.md).

## Still open

The voter is rebuilt from the others, but has no vote until a primary adds it again, after damage to:

- **A frame that storage lacks.** The voter may have acknowledged it. Voting without it could elect a log that lacks it too. Keeping the vote needs a repair from a peer before the log opens. That was not built.
- **The sync point or a segment's header.** The log's extent is then unknown, and a second damaged sector could hide a lost tail. A second copy of the sync point would add a page to every commit. It was not tried. The seal could stand in for it, but shares its sector: that would pass the test, which flips one bit, and help with no bad sector.

## Ending

Both are fixed by [a second copy of the sync point, and a limit on the vote](../sealed-commit.md). No repair before the log opens was needed.
