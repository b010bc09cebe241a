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

## The workload that CI lacked

`test/mixed` sends seeded pipelines whose sizes cross each threshold, directly and through a gateway, beside payments. It takes the order of writes from the change feed,
and checks that order against real time, and every reply against a model. Its first version passed two of three runs on 8207e64: it overwrote large values,
whose size adds to a request's cost and so hid the gap between the thresholds. It now failed in five of six runs on 8207e64, since the overlap depends on timing, and in none of 14 on this code.

It also showed gateway timeouts on a healthy shard. A small request waited for every queued large write to its keys, and now goes before the next one (`TestSmallRequestWaitsForOneLargeWriteOnly`).
Timeouts remain when several clients send large writes to the same keys, because pacing alone may take 1.5 s of the gateway's 1.75 s.
