# One accepted ATOMIC stopped a channel's settlement for good

- **Found by:** three testers, which are models, on release 0.5.0.
- **Symptom:** An `ATOMIC` of 616 captures from an account with a key of 4,000 bytes was debited, and stayed `pending`. No later refund of the channel was made. Status said healthy, and `reconcile` passed.
  A smaller one was paid, but once a forced failover had lost it, its repair failed with `unexpected EOF`.
- **Cause:** The limit of 256 KiB was on the request, and a `CAPTURE` does not name its payer. The release copies all legs into each remote one, which exceeded a frame. A repair sent them in a request that could have 1 MiB.
  Status looked only at entries that the destination had not decided, and `reconcile` only at whether the ends agree.
- **Fix:** The debit refuses encoded legs above 512 KiB. A stored group whose release would exceed 8 MiB is refunded, unless a repair has restored one of its credits. A repair takes any entry that a frame can hold.
  That was not enough: restoring 1,300 such captures, which 0.5.0 had paid, wrote 47.7 MB. A restore now debits a large group in steps. A retry between two of them at first stored `CONFLICT`, and now waits for the channel.
  Status warns of entries that are decided and not settled. `reconcile` waits for the settlement of the entries that it has seen, and fails if that makes no progress.
- **Test:** `TestOversizedGroupIsRefusedBeforeItsDebit`, `TestStoredOversizedGroupIsRefunded`, `TestOversizedGroupWithRestoredCreditIsReleased`, `TestGroupThatExceedsAFrameIsRestoredInSteps`, `TestReportShowsChannelThatDoesNotSettle` and `TestSettlementWatchFailsOnlyWithoutProgress`.
  `TestStuckChannelsResumeAfterRollingUpgrade` and `TestLargeGroupOfReleaseIsRepaired` start from the real release 0.5.0.
  The tester's script for the repair can no longer set itself up: its `ATOMIC` has 1 MB of legs, and is rightly refused.
- **Cost:** Some requests that worked are refused, such as 130 captures with such a key. `reconcile` takes until the backlog has drained.
