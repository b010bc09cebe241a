# Copies of all voters elected beside their originals

**Found** by a model that listed what the project's own documents admit. Voters whose disks had all moved inherited without a confirmation, so two shards could acknowledge writes.

**Cause.** The exception was a convenience for moving a whole cluster. It showed that no original could commit with a copy, but not that the originals could not commit alone.

**Fix.** Every moved disk needs a working primary or `--confirm-stopped`.

**Test.** `TestVotersThatHaveAllMovedNeedConfirmation`, which replaces the test of the exception.

**Cost.** Moving all voters at once needs a confirmation on a quorum of them.
