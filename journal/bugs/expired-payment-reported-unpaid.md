# The retry of a paid transaction was reported as a plain abort

**Found by** a developer (a model) with a tester's checker, which repeats random transactions across switchovers. The tester had seen five successes after a failure, and printed only one.

Six runs with 6,382 rounds and 306 switchovers gave 53 such reports. The tester's run had no seed, so its four cannot be replayed. None of the 53 paid after a failure:

| Count | Failure | Later success |
|---|---|---|
| 50 | `code=EXECUTED` | `duplicate` for every payment |
| 1 | `code=EXECUTED` | the original `ok`, replayed by `IDEMPOTENT` |
| 2 | the code of another command | the same replay, with no payment made |

**Cause.** The last two show a wrong answer. The transaction had paid, its record was deleted, and its retry failed in another command before any `TRANSFER` could say `EXPIRED`.
`abortLegs` took the digest for a refusal and passed that command's code on, which the manual defines as unpaid. Expiry by `payment_retention` has the same effect.

**Fix.** Unless a leg has a stored decline, such an abort has `code=EXPIRED`.

**Test.** `TestFailedRetryOfDeletedPaymentIsNotReportedAsUnpaid`, seen to fail without the fix.

**Cost.** Before format version 3, where an abort stores a digest, its retry gets `EXPIRED` as its code too.
