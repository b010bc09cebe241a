# Adding a removed id again revived its old certificate

**Found** by a reviewer, which is a model, by reading. The manual admitted it, and advised a new id.

**Cause.** A certificate's permissions followed from its name alone.

**Fix.** A removal records the id. When it is added again, the controller asks the node at the new address when its certificate was issued. Nodes and
the store refuse that id until then, and its earlier certificates afterwards.

**Test.** `TestCertificateStaysRevokedWhenItsIDIsAddedAgain` fails without the fix.

**Cost.** Such a node joins about a second later. The layout keeps one entry for each removed id, which [outlasts the store](rebuild-forgets-exclusions.md).

**Another shard.** A tester then added the id to another shard, whose layout had no such entry, and the old certificate worked there. That addition is now
refused, with the advice to use a new id (`TestRemovedIDReturnsOnlyToItsOwnShard`).
