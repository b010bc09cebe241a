# Commands on an old copy of the store hide that it is old

- **Found by:** a tester (a model), on real processes with TLS.
- **Symptom:** After a restore of the store, `drain` and `remove-node` timed out. `recover-store` then changed nothing, and `force-failover` kept 0 of 300 payments that a later member held (2 of 2 runs).
- **Cause:** Those commands raise the copy's layout revision beyond that member's. With TLS the store refuses the member, which therefore never reports it as restored.
- **Fix:** A recovery no longer depends on revisions to notice a node that only the cluster file lists.
  - If that node has data from this store, is behind no reachable member, and the store knows neither it nor its removal, the store is an old copy and the node becomes a member.
  - Otherwise the recovery is refused while that node has a later log than the source, or cannot say what it has. That covers a node that was removed before the copy and added after it,
    and a member that runs at another address than the store's.
- **Rejected:** Adding every unlisted node with a longer log. A removed node that the file still lists would get its revoked certificate back without an operator's decision.
- **Tests:** `TestRecoveryFromChangedOldCopyKeepsLaterWrites` runs both cases on real processes with TLS; without the fix both continue from a lagging node. In package `planner`:
  `TestRecoveryFromChangedOldCopyKeepsLaterMember`, `TestRecoveryIgnoresNoLaterLogOutsideTheLayout` and `TestRecoveryAddsNoRemovedOrEmptyNode`.
- **Wrong turn:** The first fix believed a lagging node too. A tester (a model) upgraded a cluster in which 8207e64, which records no removals, had removed a node that still ran.
  A recovery then took the intact store for an old copy, added that node and ended the drains.
- **Cost:** That still happens if such a node is behind no reachable member. A later member that lags is dropped if commands have changed the copy, which loses no write.
  A removed node with the longest log must be added or stopped before a forced failover.

**Ending.** The store cannot tell the two cases apart, so it no longer guesses: a recovery is refused beside such a node, and names `add-node`.
`TestRecoveryIsRefusedBesideCurrentNodeThatStoreDoesNotKnow` replaces the expected failure.
