# An export had other times than the records, and no order

Found by a tester, which is a model. Payments made during an export were up to 5 ms late. Its import showed a balance of -80 under a floor of 0, in 17 of 40 accounts.

**Cause.** The feed had only the frame's time, and the files had nothing to order one millisecond by.

**Fix.** The feed has the record's `time_ms`, and the payments file the column `log_sequence`. Nothing stored orders the payments of one transaction or of two shards, so there the import puts a debit after the credit that it needs. Other files are sorted by nanoseconds.

**Test.** `TestExportImportsToTheSameStatements`, and the feed's line in `test/changes`.

**Cost.** 24 bytes for each payment in the feed. Reading each record instead would not keep up under a `rate_limit`. Lines of one transaction that no floor orders can still change places.
