# One unreadable sector stopped a node, or was never repaired

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `EIO` in a table of Pebble, `state.0` or `identity` caused a crash loop. In a record file, the repair rewrote the first
  record again and again. A flipped bit in `identity` moved all data to quarantine.
- **Cause:** `EIO` was not classified as damage. A failed scan dropped the bytes before the error, and a repair wrote only part of a sector.
  The identity had one copy.
- **Fix:** A failed read is damage. A scan returns what precedes the sector, and the repair rewrites all of its records at once. An
  unreadable state copy gets a new file, and `identity` repeats its record in a second block.
- **Test:** `TestUnreadableSectorOfARecordFileIsRepaired`, `TestUnreadableTableIsDamageAtOpen`, `TestDamageToOneSmallFileLosesNothing`.
  `TestDamageToOneSectorOfTheIdentityLosesNothing` covers the identity.
- **Failed attempt:** a second file, `identity.1`. An earlier release would have left it stale. Its extra fsync also shifted the simulator's
  schedules, and two then failed for reasons in the protocol, which this fix does not touch: under `cross_region`, an errant voter that
  the new primary needs for its first commit was never declared errant, and a burst deposed a primary.
