# The gateway admitted large requests beyond its memory

Found by repeating `TestLargeRequestsBeyondTheBudgetAllFinish`, which failed in 6 of 500 runs of 8207e64.

**Cause.** Connections checked the budget and reserved their input in two steps. When enough passed together, their requests
filled the budget, no reply could be read, and all timed out.

**Fix.** One mutex covers both steps.

**Test.** The same test, unchanged, passed 1,000 of 1,000 runs. The race has no deterministic test.
