# `--allow-unshared` halved settled payments with a third shard

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The new shard's remote nodes stopped before the fork, the source purged its log, and the new shard was forced over to those nodes. A settled credit from a third shard vanished, and a retry of a payment to that shard was credited twice.
- **Cause:** The split forked and ended without those nodes, and the source then dropped the frames that they lacked. No audit finds the loss, since the source's channels agree with the third shard.
- **Fix, in part:** Those nodes now hold up the fork, or the source keeps its log for them ([H9](../split-copies.md)). The tester's case no longer forks. With the source's remote nodes stopped too it does, and the forced failover then keeps both payments.
- **Test:** `TestForkNeedsCopyInEachRegion`, `TestSourceKeepsItsCopyUntilEachRegionHasTheChild`.
- **Cost:** That of H9.
- **Open:** If the frames are gone all the same, no command repairs them: `TestRepairRestoresCreditThatOnlyTheChildLacksBeforeItsFork` is an expected failure.
  The channels' journals still have both halves. But an heir's ranges come from the source's own repair, and this source has none. It would have to record its ends at the fork,
  and the heir would have to tell those entries from its own takeovers. That was not built.
