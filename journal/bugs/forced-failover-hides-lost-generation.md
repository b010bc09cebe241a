# A forced failover back to the old voters promised writes that it lost

**Found** by a tester, which is a model. The new region died after a forced failover. A second one, from the old voters, said that every write before
a certain time was kept, and lost all of the new region's payments.

**Cause.** The report compared the source's time and sequence with those of another generation.

**Fix.** If the source has missed a forced failover that the store or any node knows of, the report says that every write since then may be lost, and
gives no time or count.

**Test.** `TestReturnToEarlierGenerationPromisesNoTime` fails without the fix.

**Cost.** None.
