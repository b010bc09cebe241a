# A late repair failed after it had succeeded

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A repair later than `payment_retention` completed every payment, and then exited 1 with "the channel's journal has expired" and no list. The runbook advises a restore for that message.
- **Cause:** The command read the list after the repair. Expiry waits only until the ends agree, and caught up first.
- **Fix:** It [lists before it repairs](../journal-access.md). A delay of expiry would only have narrowed the race.
- **Cost:** One more check, which the audit log shows as failed if there is a loss.
- **Test:** `TestReconcileRepairsDebitsAndCreditsOfOneShard` expects the list of a repair, which nodes now refuse afterwards whatever the retention. The tester's script passes.
