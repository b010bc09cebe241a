# Clients did not find healthy nodes

Found by a tester (a model). Requests failed after the seed died, an address changed, or readers went silent.

**Cause.** Discovery discarded the first member list and ignored a new address within an epoch. A replica's penalty was shorter than a timeout, and an expired context recorded none.

**Fix.** Discovery asks every known node and follows a moved primary. A first attempt doubled the penalties, but every expiry failed more calls (13, 11 and 14 of 100 in successive intervals).
A replica that has failed is now avoided until it answers a probe in the background. The changed address has no Go test.

**Test.** `TestSeedMayFailBeforeFirstRequest` and `TestStaleReplicaFailsOnlyOneCall`, seen to fail without the fix. The testers' cases now hold on real processes.
