# A rebuilt store forgot unfenced voters and revoked certificates

**Found** by a reviewer, which is a model, by reading, and then shown on real processes. After a forced failover and the loss of the store, `recover-store` made the
isolated old voters voters again, and the routes sent clients to their lost history. It also revived leaked certificates, and removed nodes that the cluster file still listed.

**Cause.** These lists were only in the layout, and a recovery of a lost store starts from the cluster file.

**Fix.** Nodes save both lists with their view and report them. A recovery of a lost or outdated store takes them from the primary, or from the survivor that it
continues from. It leaves out a node which that source knows as removed, unless the node streams or is in the ack set. Other nodes' reports are ignored, so that
a reader's key cannot revoke anybody.

**Tests.** `TestRebuiltStoreKeepsUnfencedVoters` and the second half of `TestCertificateStaysRevokedWhenItsIDIsAddedAgain` fail without the fix.

**Cost.** About 35 bytes of each node's status for each id that its shard has removed. Until the recovery, an empty store lets every node of the cluster file read
routes, and a survivor that was cut off knows only the revocations that reached it.
