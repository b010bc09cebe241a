# The web page showed planned moves as made, and the wrong shard

**Found** by a tester, which is a model. A canceled drain listed moves that never took effect, `#shard=9` silently showed shard 0, and a shared link
did not scroll to its node.

**Cause.** The page printed each step's planned changes whatever its state, and replaced an unknown shard in the address.

**Fix.** It marks the changes of an unfinished step as not confirmed, says that the shard does not exist, and scrolls to the node.

**Test.** `TestSharedLinkShowsItsSubject` and `TestOperationOutlastsReloadAndControllerRestart` fail on 8207e64.

**Cost.** None.
