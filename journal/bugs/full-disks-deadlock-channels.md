# Shards that pay each other never recovered from a full disk

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A burst filled the disks of two shards while each had payments in transit to the other. With a retention of 30 s, nothing had expired 110 s later. With long memos, both shards also stopped answering reads.
- **Cause:** A full shard refused deliveries. Without a receipt, the source's time of agreement stood still, and its unsettled entries held back expiry too. Each shard waited for the other to free space.
  Meanwhile the releases of groups, which no disk refused, used the space that the log needed.
- **Fix:** A full destination credits what is debited, and its receipts make the source refuse new payments to it. An exhausted one answers with its stored position, which proves the agreement, and its own groups wait for space. See [the design](../step-budget.md).
  A retry that has released groups continues at once; it had done 64 a second.
- **Test:** `TestFullDiskTakesDebitedPaymentsAndStopsNewOnes`, `TestExhaustedDisksKeepTheEndsInAgreement`, `TestWaitingGroupsAreReleasedWithoutPauses` and `TestExhaustedDiskDelaysCreditsAndRefusesNoRefund`.
  The tester's script recovered 30 s after the load, with short and with long memos, in one run each. Shards that the real 0.5.0 had left stuck settled 6,512 entries after a restart on the new build, and took payments again within 22 s.
- **Cost:** A payment to a full shard gets `UNCERTAIN cause=channel`, and no longer `pending`. Receipts have a new field. A source of release 0.5.0 ignores it, and can fill the destination from 95% to 98%.
