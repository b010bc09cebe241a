# A forced failover ignored spare nodes that had become voters

**Found** by a tester, which is a model, on release 0.5.0. Spare nodes replaced two voters while the link to the standby region was down. The operator stopped exactly the nodes that the preview named, and the spare nodes went on acknowledging payments beside the new primary.

**Cause.** A spare node counted only if it answered, or a survivor's layout named it.

**Fix.** Without a current store, each unreachable spare node counts for every shard, unless a working shard has it or has removed it. The same mistake was in a current store beside standby controllers, which may have promoted any unreachable node.

**Test.** `TestUnreachableSparesMayVoteWithoutCurrentStore`, `TestStandbyStoreMayHavePromotedUnreachableNodes`, and the mutants `S6-spare` and `S6-standby-store`.

**Cost.** More nodes need a confirmation. The name of a lost region still covers all of its own.
