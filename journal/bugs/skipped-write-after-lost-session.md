# The gateway skipped one write of a pipeline after NOSESSION

Found by a tester (a model). One write failed, and the later ones of its pipeline executed.

**Cause.** The sender replaced the session for later requests only, and the node executed the unnumbered ones behind the refusal.

**Fix.** On a resumable stream the node refuses everything after `NOSESSION`. The sender repeats those requests in a new session, unless one may have executed: that gets `UNCERTAIN`. A primary of an earlier release still causes the error.

**Test.** `TestEvictedSessionIsReplaced`, which used to expect the error, and `TestLostSessionRefusesLaterRequestsOfItsStream`, seen to fail without the fix. The case was not rerun on real processes.
