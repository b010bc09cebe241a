# A partition extended every live hold by its duration

- **Found by:** a tester, which is a model, when it tried to break the [monotonic horizon](../monotonic-hold-horizon.md). Release 0.5.0 did not have it.
- **Symptom:** After the voters had been cut off from each other for 10 s, a `CAPTURE` paid 4 s after its hold's timeout. No process had restarted.
- **Cause:** The successor counted from the arrival of the last write of the clock, and got that frame only when the partition ended. The simulator's oracle allowed exactly that delay.
- **Fix:** Each write names an earlier, committed one and its age, and the successor dates the write by whichever arrival gives the earlier time.
- **Cost:** About 6 bytes in each write of the clock. A successor that lacked the anchor too still loses the time until it got that.
- **Test:** `TestHoldAgesThroughPartition`, and the mutant `hold-anchor-age`.
