# A fork reached the child through another region

In seed 3400000456 of `TestSplitSeeds`, at c1fce32, the moved slots paused for 52 ms without a fault, against a bound of 20 ms.

- **Cause:** The source's voters had purged their first frames, so the child's voters caught up from a relay in another region. They retry their planned parent every 500 ms. Their lag was within the margin of 150 ms before that, and the split forked.
- **Fix:** The split waits while a voter of the child in the region of the source's primary streams from another region, and names that voter.
- **Cost:** A voter that reaches only another region delays the split until its links work again, or the operator cancels.
- **Test:** `TestSplitWaitsForVoterThatStreamsFromAnotherRegion`. The seed passes at c1fce32 with this fix alone.
