# The example service kept declined money, stalled, and exited

Found by a tester (a model). After 100 payments whose credit overflowed, their sender had no refund, and no other interrupted payment was completed.
The service also exited when its change feed failed for a minute.

**Cause.** A declined credit stayed pending, and the recovery read only the oldest 100 pending payments. The feed's error was fatal.
The ledger guide's refund had no `MINBALANCE` and one key, so it could be declined for good.

**Fix.** The service refunds a declined credit, under a further key if a refund is declined. The recovery pages past payments that stay pending.
The feed resumes at its last token. The guide describes the same refund.

**Test.** Two cases of `TestPaymentsService`, and `TestDeclineCounterResumesAfterErrors`, seen to fail without the fix. The tester's script now stops
in its setup, which waits for the 100 declined payments to stay pending.
