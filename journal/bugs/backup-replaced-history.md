# After a forced failover, the backup followed the replaced history

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The old voters still answered, and the backup kept reading from them, so it lacked the writes of the new primary.
- **Cause:** Donors were ranked by state and region, and their histories were never compared.
- **Fix:** A node whose last epoch is of an earlier generation than that of another member is no donor.
- **Test:** `TestListDonorsPrefersCurrentHistory`, case "replaced history".
