# A damaged frame that storage already had cost a voter its vote

A tester, which is a model, showed this on real processes. With one of three voters down, one flipped bit stopped the shard.

- **Cause:** Any unapplied frame in the damaged segment made the node reopen its log, which cut it at the damage. The newest segment always has one, and was never purged.
- **Fix:** The next write starts a new segment, and the node reopens its log only if unapplied frames are not in memory. The damaged segment is purged after the next flush.
- **Test:** `TestDamagedNewestSegmentIsPurgedWithoutLoss`.
- **Cost:** None. A restart before that flush, within 30 s, still finds the damage and costs the vote.
