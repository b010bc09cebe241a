# A forced failover was refused although every voter was dead

**Found** by a tester, which is a model, on real processes, in two ways.

| case | cause | fix | test, which fails without it |
|---|---|---|---|
| A relay that the controller could not reach still fed its readers. The command said "primary is working" without end. | The [check for a hidden primary](isolated-old-voters.md) took any later `current_at` for progress. A constant one varies by nanoseconds, because a node converts it from its monotonic clock. | It must exceed its value at the last advance by a second. | `TestJitterOfCurrentAtIsNoAdvance` |
| The survivors were fetching snapshots when the region died. The command found no usable log until they were restarted. | Every `rebuilding` node counted as having no log, and that state lasts while there is no donor. | Only a node without storage does. Fencing ends the others' transfers. | `TestForcedFailoverUsesSurvivorsThatFetchSnapshots` |

**Cost.** None. A rebuilding voter still proves nothing about lost writes.
