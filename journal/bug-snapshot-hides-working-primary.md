# A forced failover ignores a survivor's snapshot transfer

**Found** by a tester, which is a model, on real processes. It is open; no fix has been tried.

**How it shows.** Only the controllers are cut off from five healthy voters, and the one relay is fetching a snapshot from them. `force-failover --accept-data-loss` succeeds.
Two runs lost 8,660 and 7,700 acknowledged payments. With a relay that only lags, the command is refused.

**Cause.** `CheckNoHiddenPrimary` counts only streams, and the log that a snapshot spools does not advance the node's status.

**Possible fix.** Report the spool's last growth in the status. Refusing for any rebuilding survivor would block the command after a real loss of the region.

**Test.** `TestSurvivorThatFetchesSnapshotRevealsHiddenPrimary` is an expected failure. It shows the planner's half only.
