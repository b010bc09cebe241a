# A reader's data from an earlier attempt replaced a second restore

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The voters were emptied and restored to an earlier target. `recover-store` continued from a reader of the first attempt, and
  undid the restore.
- **Cause:** Only unused restores were compared with each other, and the reader won by its later epoch.
- **Fix:** While any node is an unused restore, a recovery refuses every node with other data, and names it.
- **Test:** `TestRecoveryContinuesOnlyFromTheRestoredTarget`. The original script now stops at that refusal.
  Once the named nodes are emptied, it ends with the right balance.
