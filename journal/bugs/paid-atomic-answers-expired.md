# The retry of a paid ATOMIC answers EXPIRED once a leg's record is gone

**Found by** a reviewer, which is a model, in the manual. It needs a retry within the 10 minutes of a request id, after a `DEL` of a leg or its expiry. The reply is true, since it says that an earlier attempt may have paid, but the request id should give `ok`.

**Cause.** The stored reply of an `ATOMIC` with legs on other shards is provisional, and only the legs' records say whether they were refunded.

**Fix.** The request's record holds the route of its legs, which is all that a leg's record says about the outcome. A leg without a record follows that route, as its record would.
No refund's record on that route means paid only if no rejection is there either. A channel has always kept its rejections, and a refunded group now leaves one too.
The second design below had failed only because it named the mark by the debit's GTID.

These designs were not built:

| Option | Why not |
|---|---|
| The settlement rewrites the stored reply | No entry or record names the request id, and a plain credit is settled without reading anything. |
| A permanent mark for each refund, whose absence means paid | A record that is deleted while it is pending leaves the refund without its debit's GTID. A refunded request would then answer `ok`, which is worse. |
| No such record expires or can be deleted for 10 minutes | It breaks the documented `DEL`, and retentions below that. |

**Tests.** `TestRetryOfPaidAtomicOutlastsRecordOfLeg`, `TestRetryOfAtomicWithoutRecordsIsPendingUntilItsOutcome` and `TestRetryOfRefundedAtomicWithoutRecordsIsNeverOK`, and the mutant `refunded-group-leaves-no-mark`.

**Cost.** From format version 6 on, about 11 bytes in the record of each such request, and about 20 for ever for each refunded group.
