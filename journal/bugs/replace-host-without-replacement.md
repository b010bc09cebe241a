# `replace-host` removed voters that had no replacement

**Found** by a tester, which is a model. If the new host lacked a node of some shard, the old host's node of that shard was removed all the same.

**Cause.** The added and the removed nodes were selected separately.

**Fix.** The request is refused unless the new host has a node in each shard of the old one.

**Test.** `TestHostReplacementMustCoverEveryShard` fails on 8207e64.

**A second case.** Another tester saw a reader accepted as a voter's replacement, which also left the shard one voter short. `replace-host` and
`replace-node` now refuse that (`TestOnlyVoterReplacesVoter`).

**Cost.** None.
