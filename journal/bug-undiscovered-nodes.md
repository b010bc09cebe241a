# Clients did not find healthy nodes

Found by a tester (a model). Requests failed after the seed died, an address changed, or readers went silent.

**Cause.** Discovery discarded the first member list and ignored a new address within an epoch. A replica's penalty was shorter than a timeout, and an expired context recorded none.

**Fix.** Discovery asks every known node and follows a moved primary. Penalties double and cover timeouts. Only the seed's case has a test.

**Test.** `TestSeedMayFailBeforeFirstRequest`: passed with the fix, not yet run without it. The case was not rerun on real processes.
