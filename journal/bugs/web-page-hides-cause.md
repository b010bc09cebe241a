# The web page named a dead relay's readers, and clipped its buttons

**Found** by a tester, which is a model. A shard's row named a reader that was connecting, not the relay that had died. At 1280 px the hosts table hid
its buttons.

**Cause.** Warnings were ordered by id after the voters, and the hosts panel had a fixed basis of 500 px.

**Fix.** Unreachable nodes precede the others, and the panel's basis is the width of its table.

**Test.** `TestDeadRelayIsNamedBeforeItsReaders` and `TestHostsTableShowsItsButtons` fail without the fix.

**Cost.** None.
