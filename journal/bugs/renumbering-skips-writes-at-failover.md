# A refused payment made the gateway skip other clients' writes at a failover

**Found by** a tester, which is a model, in the unreleased fix for [unstored refusals](../unstored-results.md). A `RELEASE` and an `ACCOUNT.OPEN` got `UNCERTAIN` with `NOSESSION`, and the payment behind them was declined for good.

**Cause.** The refusal made the stream number an earlier payment, while the later writes kept their lower numbers from the lost attempt. The node took those for old requests.
The fix's author had seen this case, and judged its `UNCERTAIN` harmless. That missed that the requests behind it still run.

**Fix.** A refusal numbers no write that precedes a number of an earlier attempt. A number is returned only if all later ones are.

**Test.** `TestRefusalAfterFailoverKeepsNumbersInOrder`.

**Cost.** If refusals begin at a failover, each refused payment before the last numbered write in flight costs one round trip.
