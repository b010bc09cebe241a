# An old voter returned to the routes with lost writes

- **Found by:** the simulator's [seeds with a controller](simulated-operations.md), in about 10 of the first 1,600.
- **Symptom:** After a forced failover, an old voter that reached a survivor before a controller reached it served reads of lost writes, and was back in the clients' routes. That lasted until it reached the new primary, or `max_staleness` had passed.
- **Cause:** A controller's fence restarts the replica, which then trusts its log only once a parent has matched it (D4). Adopting the origin from a voter's message restarts nothing. The node took the new store's identity, so it counted as fenced, but stayed readable and a donor.
- **Fix:** Adopting an origin forgets the verification, as a start does.
- **Test:** `TestOldVoterThatAdoptsOriginServesNoLostWrite`, and the mutant `D4-new-origin`. It was not shown on real processes.
- **Cost:** Such a voter serves no read until it has caught up, even if it has lost nothing.
- **What remains:** A node that is added to the shard while it still follows the old voters is in the routes until a controller reaches and fences it: `TestAddedNodeServesNoLostWrite`, an expected failure.
