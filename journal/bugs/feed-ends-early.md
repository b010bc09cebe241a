# An export of the change feed succeeded with payments missing

**Found by** three testers (models), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A primary that was cut off served its feed as current, and consumers hung on it. | A serving primary skipped the staleness check. | Every node makes the check. |
| An export ended at a deposed primary's last commit: 6,396 payments were missing. | The client took the end from any node that answered. | The node must first answer a linearizable read itself. Otherwise the export fails. |
| An export lacked its oldest payments after a rebuilt voter became the primary. | The client started at the primary's oldest transaction, and a rebuilt log starts at a snapshot. | It asks every member, and starts on the longest log. |

A read through the client's routing was rejected as the confirmation: the node that routing names afterwards need not be the one that answered.

**Tests.** The three in `test/changes/bounds_test.go` fail without the fix. The testers' three scripts pass.

**Cost.** An export needs a primary. A feed without a token opens one connection to each member, and waits for a silent one unless another has the start of the history.
