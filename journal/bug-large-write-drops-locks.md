# A large write dropped the key locks of another

**Found by** four testers (models), on a healthy cluster with default settings. 40 of 40 acknowledged deposits vanished, a hash's count
differed from its fields, and primaries panicked.

**Cause.** Beside payments, a write was staged from 512 KiB, but waited for the one background request only from 1 MiB. A write in between replaced
the active request, and so unlocked its keys while its writes were in neither the overlay nor storage. Later requests read the old values.

**Fix.** One predicate, `needsBackground`, sends a group to the background, and `requestBackground` never replaces an active request.
Making the two thresholds equal would have passed the testers' scripts, and left the same trap for the next threshold.

A search for other stale reads found one, by reading. A `SCAN` that was repeated after a change of epoch names no key, and so passed the locks, and could miss a key of an acknowledged large write.
It now conflicts with every large write (`TestRepeatedScanWaitsForLargeWrite`).

**Test.** `TestSecondLargeWriteKeepsLocksOfFirst` fails without the fix at 512 KiB and 1,020 KiB. The testers' twelve scripts pass.

**Cost.** Such a write waits for the previous large one.
