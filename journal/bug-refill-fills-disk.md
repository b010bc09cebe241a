# A refill leaves no reserve beside quarantined storage

- **Found by:** a tester (a model), on real processes.
- **Symptom:** Two voters whose storage took 48% of their disks restarted with damaged manifests. Then 4 to 6 of 200 MiB stayed free, and payments got `DISKFULL`. At 46% they succeeded.
- **Cause:** `refillStorage` passed `checkRoom` no reserve, and nothing removed quarantined storage when the disk filled later.
- **Fix:** A refill deletes corrupt storage in quarantine unless the snapshot, its spooled log and the reserve fit beside it. A current node whose disk is full deletes it too.
- **Test:** `TestRefillKeepsQuarantinedStorageOnlyBesideReserve`, `TestOnlyCurrentNodeOnFullDiskRemovesQuarantinedStorage`.
- **Cost:** The corrupt storage is then unavailable for diagnosis. A disk that fills later counts as full for up to 5 s before the deletion.
