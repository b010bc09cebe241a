# A recovery from an old copy of the store dropped later members

**Found** by a tester, which is a model, on real processes. `recover-store` succeeded, and a relay that had been added since the copy was no member. After a loss of the voters,
such a node was not considered as the source, even if it alone had the last payments.

**Cause.** The controller used the cluster file only for a shard that the store lacked.

**Fix.** If the nodes show that the store is an old copy, a recovery adds the file's other nodes, and takes its addresses for the nodes that do not answer. The copy's own members stay, so an outdated file hides no log.

**Wrong turn.** The first fix asked only the copy's members whether it was old. A second tester let those lag, and lost 300 of 300 payments. A recovery now always polls the file's
other nodes, and believes any of them (`TestLaterMemberAloneRevealsOldCopy`). A silent one delays it by up to 4 s.

With TLS that still missed a later member at the address of a replaced one, since the controller expected the certificate of the node in the copy. A third tester (a model) lost 300 of 300 payments.
The controller now accepts either (`TestRecoveryFromOldCopyFindsMemberAtReusedAddress`). It goes on accepting the node of the file at that address until it restarts.

**Rejected.** Refusing when the file has another node would also refuse a file that still lists a removed one.

**Test.** `TestRecoveryFromOldCopyKeepsLaterMembers` fails without the fix, with and without a primary.

**Cost.** As with an empty store, a node of the file that release 8207e64 removed becomes a member again, with a warning.

**Later.** [Commands on the old copy](changed-old-copy-drops-member.md) could still hide that it was old.
