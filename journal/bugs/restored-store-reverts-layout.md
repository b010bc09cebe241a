# Nodes obeyed the layout of a restored store

**Found** by a tester, which is a model. After the controllers' directories were restored, the primary went back from `cross_region` to `majority` and
385 payments were lost with the home region. An older list of members stopped a shard.

**Cause.** A node refused the older record, but applied the layout that came with it.

**Fix.** A node ignores the whole view of a foreign store, or of one that has gone back in time, and reports that. Status then asks for
`recover-store`, and other commands are refused. A watch resumes only if the store's key revisions continue those that it has seen.

**Wrong turns.** At first a watch resumed on a restored store whose revision had grown again, and so never saw the older layout. A tester then showed
that a copy from before a `recover-store` was not recognized, because it has another identity.

**Test.** `TestRestoredStoreDoesNotRevertTheRule`, `TestWatchRereadsRestoredStoreWhoseRevisionHasGrown` and `TestCopyFromBeforeRebuildIsRefused` fail
on 8207e64.

**Cost.** A resumed watch reads its keys' revisions. A copy that lacks a present member cannot be recovered, and the command asks for an empty store
instead.
