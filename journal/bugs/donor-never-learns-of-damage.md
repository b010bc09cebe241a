# A rebuild rejected damaged donors without telling them

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** With one bad byte on each of two donors, an empty voter rejected 28 to 32 snapshots in 100 s. Neither donor repaired anything before its next scrub.
- **Cause:** Only the receiver checked the bytes, and only a backup asked the donor to verify.
- **Fix:** A receiver that finds damage has the donor verify the suspect files, which starts the donor's own repair.
- **Cost:** Before it tries the next donor, the receiver waits for that read: one record file, or all other files.
- **Test:** `TestDonorLearnsOfDamageThatReceiverFinds`.
