# The page drew the longest outages at 1 ms

**Found by** a tester, which is a model. After all voters were down for 20 s, the failover's mark was at the bottom of the chart.

**Cause.** A voter that never heard the old primary reports no duration, and the chart took that for 0.

**Fix.** Such marks are hollow, in a row named `unknown` above the scale, which now reaches 100 s.

**Tests.** `TestFailoverOfUnknownDurationIsNotDrawnAsInstant` in a browser.

**Cost.** None.
