# The scrub missed damage to Pebble's manifest

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Two voters with a flipped bit in `MANIFEST` passed their scrubs, and both lost their data and votes at the next restart.
- **Cause:** The scrub read only tables, runs and record files, and the last two through open handles.
- **Fix:** It also parses the manifest, compares the options file with what the start wrote, and checks that each live path exists. The node
  then replaces its storage, and keeps its vote.
- **Test:** `TestScrubFindsDamageThatOnlyARestartWouldMeet`.
- Damage that a start finds before a scrub has [its own fix](damage-at-start.md).
