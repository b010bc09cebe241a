# The feed showed a refund that no balance had got

- **Found by:** a model, while it fixed [the same for credits](feed-shows-unposted-credits.md).
- **Symptom:** If the payer's key held something else, its refund was blocked. The feed showed `refunded` at once, while `HGET` said `pending`, and nothing when the amount arrived.
- **Cause:** The refund's record is both the payment's outcome and its line in the feed, and is written when the refund is decided.
- **Fix:** The transaction that blocks the amount adds a record that hides that line. The one that posts it writes the line, with the reason from the first record.
- **Test:** `TestFeedShowsABlockedRefundOnceItArrives`.
- **Cost:** Two records for each blocked refund, from format version 6 on.
