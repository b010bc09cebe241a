# Old voters elected a primary inside a forced failover's generation

**Found** by a tester, which is a model. An old voter reached the new primary for 2 s. Later the old voters elected a primary with a higher
epoch than the real one's. Both acknowledged writes for good, and a restart of the real voters erased every payment since the forced failover.
The same tester saw a returning reader stay out of the routes for good.

**Cause.** Streams carry no origin. A refusal or a frame raised the node's promise into the new generation, and it campaigned above that promise under its
old origin. Self-fencing and the controller judged a node by its promise, so both took it for a node of the new generation.

**Fix.** A vote must be in the generation of the voter's origin. A node whose promise is beyond that generation drops its old peers' messages and, as a voter, fences
itself. The controller judges by origins: it fences such a node, and never takes it for the elected primary.

**Tests.** `TestOldVotersElectNobodyInLaterGeneration` and `TestNodeWithOldOriginIsFencedWhateverItsEpoch` fail without the fix.

**Cost.** None for a node that has missed no forced failover.
