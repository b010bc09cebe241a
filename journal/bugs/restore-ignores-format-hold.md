# A restored cluster ignored `hold-format`

- **Found by:** a tester (a model); it was in the README's known issues.
- **Symptom:** A backup of an earlier release, restored by this build, ran at the latest format version at once. The earlier release then refused its directories.
- **Cause:** `cascade restore` wrote `MaxFormatVersion` into each voter's state, and a controller adopts the highest version of any node.
- **Fix:** It writes the version of the backup's generation, and at least 2. The controller activates the latest one by its usual rules.
  The other writer of a first version, `bootstrap`, has no earlier data to go back to.
- **Test:** `TestRestoreKeepsFormatVersionOfBackup`, and `TestRestoredClusterRollsBackWhileFormatIsHeld` with the released binaries.
- **Cost:** A cluster that is restored from an earlier release's backup keeps that version until all its nodes and controllers answer.
