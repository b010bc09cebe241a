# Interrupted rebuilds kept their space, or cost a node its log

- **Found by:** an independent tester (a model) on real processes; the last part by reading.
- **Symptom:** After a crash during the removal of storage, the node had no room for its snapshot. An abandoned snapshot stayed in
  `staging/`. A snapshot from a lagging donor could precede the kept log, which then went to quarantine.
- **Cause:** No start repeated the removal, only a completed snapshot emptied `staging/`, and `refillStorage` compared no positions.
- **Fix:** `refillStorage` repeats the removal, and fetches again if the snapshot precedes the log. A node that is current and undamaged
  removes `staging/`.
- **Test:** `TestRefillFinishesAnInterruptedRemoval`, `TestRefillRefusesSnapshotFromBeforeItsLog`,
  `TestAbandonedSnapshotIsRemovedOnceTheNodeIsCurrent`.
