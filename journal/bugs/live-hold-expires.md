# Setting payment_retention expired live holds, and left their money reserved

**Found by** a tester, which is a model. A hold of one hour was placed without a retention, and the cluster restarted with one of 5 s. `CAPTURE` and `RELEASE` got `NOHOLD`, while the amount stayed held until the timeout, which can be a year.

**Cause.** The retention was compared with the timeout only when a hold was placed. Expiry kept unsettled payments, but did not know of holds.

**Fix.** Each bucket of holds stores the highest horizons that keep their records. The executor lets nothing expire until a background scan of the live buckets has given it the lowest, lowers that for each new hold, and scans again only when expiry reaches it.

| Option | Verdict |
|---|---|
| An index of holds by age | Not built. It adds a write and a deletion to each hold, and lacks the holds of 0.5.0. |
| The oldest live hold's sequence, as for unsettled payments | Not built. A new primary does not know the key times before its start, so with `uuidv7` one ordinary hold would stop all expiry for its whole life. |
| The latest deadline for each range of sequences | Not built. A hold of a year that was captured at once would stop expiry for that year. |
| Both horizons in the bucket | Chosen. It needs no further write, and 0.5.0 ignores the added bytes. |

A bucket of 0.5.0 has no limits. If one is live, the scan reads every key of its snapshot, and the executor then completes the bucket and frees the amount that no live record explains.
That amount is a difference, so holds that begin or end meanwhile do not change it. It is applied once, because it marks the bucket complete.

**Tests.** `TestLiveHoldDoesNotExpire`, `TestLiveHoldLimitsTimeHorizon` and `TestAmountOfExpiredLiveHoldIsFreed`. `TestAccountSeeds` checks that each live hold has its record, and fails with the mutant `hold-expired-live`.

**Cost.** A bucket grows by 3 to 9 bytes. A hold that outlasts the retention delays the expiry of all later records. Scans take at most a twentieth of one core's time. After the upgrade a shard with live holds reads all its keys once.
