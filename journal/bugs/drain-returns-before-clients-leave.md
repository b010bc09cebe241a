# `drain` released a node that still carried writes

**Found** by a tester, which is a model. A former primary answered up to 150 payments after the command had said that it could be switched off.

**Cause.** The check ignored the time in which a former primary forwards requests.

**Fix.** The node reports that, and the drain waits for it.

**Test.** `TestDrainWaitsForClientsOfFormerPrimary` fails on 8207e64.

**Cost.** A drain of a primary with direct clients takes up to 8 s longer.
