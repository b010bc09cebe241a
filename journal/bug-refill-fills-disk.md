# A refill leaves no reserve beside quarantined storage

- **Found by:** a tester (a model), on real processes.
- **Symptom:** Two voters whose storage took 48% of their disks restarted with damaged manifests. Then 4 to 6 of 200 MiB stayed free, and payments got `DISKFULL`. At 46% they succeeded.
- **Cause:** `refillStorage` passes `checkRoom` no reserve, and nothing removes quarantined storage when the disk fills later.
- **Still open.** No fix was tried. It could pass the reserve of `checkRoomBeside`.
- **Test:** None.
