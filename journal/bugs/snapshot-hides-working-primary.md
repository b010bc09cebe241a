# A forced failover ignored a survivor's snapshot transfer

**Found** by a tester, which is a model, on real processes. Only the controllers were cut off from five healthy voters, and the one relay was fetching a snapshot from them.
`force-failover --accept-data-loss` succeeded, and two runs lost 8,660 and 7,700 acknowledged payments.

**Cause.** `CheckNoHiddenPrimary` infers a working primary from the survivors' streams. This was its second gap, and reading found more: a survivor has no advancing stream
while it is errant, has just started, waits for room or for a donor, has a frozen disk, or cannot reach the peer port.

**Fix.** The controller no longer depends on a survivor's state. When it plans a recovery, and again just before it fences, it asks every reachable node to poll the other members.
It refuses if one of those is current with a primary that the controller cannot reach. The check of streams stays, for nodes of earlier releases and for a closed admin port.

**Rejected.** Reporting the growth of the snapshot's spool covers one state only, and not with an idle primary. Refusing for any rebuilding survivor blocks the command after a real loss of the region.

**Test.** `TestSurvivorThatFetchesSnapshotRevealsHiddenPrimary` fails without the fix. It also forces the failover once the voters have really died. The tester's script now loses 0 of 7,860 payments.

**Cost.** If the lost nodes are silent, each of the two probes takes 2 s, or 6 s while a survivor fetches a snapshot. A recovery fences eight shards at a time, so 64 shards take 18 s longer.
