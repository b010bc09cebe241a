# An export before a repair had credits without their debits

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** Between a restore or forced failover and `reconcile --repair`, an export exited 0 with a total of 300 in place of 0.
- **Cause:** It matched only the credits that its feeds showed, and never read the channels.
- **Fix:** It starts with `reconcile.CheckAgreement` on three reads of all shards' ends. An account cannot read journals, so that requires a receipt since each recovery in their place, and waits up to a minute for one.
  Only a recovery ends an agreement, and the export fails at one, so no check at the end is needed.
- **Cost:** Three more reads of each primary.
- **Test:** `TestCheckAgreement`, `TestExportFailsFromForcedFailoverUntilRepair`.
