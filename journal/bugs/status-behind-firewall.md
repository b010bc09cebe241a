# Status said that writes were refused while they committed

**Found** by the developers, and listed by a reviewer, which is a model. A firewall that rejected only the controller's connections to the voters
caused it.

**Cause.** A refused connection counted as a stopped process.

**Fix.** It proves nothing while such a node still feeds a current one, so the state is shown as unknown.

**Test.** `TestFirewalledVotersMayStillCommit` fails on 8207e64.

**Cost.** None.
