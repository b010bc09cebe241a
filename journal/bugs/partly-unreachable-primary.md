# A primary that only some clients could reach kept its role

A reviewer, which is a model, found this.

- **How it showed:** A gateway or Go client without a route to the primary wrote nothing for as long as any other client wrote.
- **Cause:** Its reports counted only on an idle shard, because the best-ranked successor might be just as unreachable.
- **Fix:** After 3 s of reports, the primary switches over to the voter that carried the last one. The client has just connected to that voter. Read-only accounts cannot cause this.
- **Rejected:** Forwarding through another voter, which would add a route to every rule about retries and order.
- **Tests:** `TestClientWritesWhileOnlyOthersReachPrimary` and `TestBusyPrimaryHandsOverOnlyForWriterThatStaysCutOff`.
- **Cost:** If no voter is reachable for all writers, the role moves every 3 s, and they take turns. Pausing failover stops that. Stock libraries send no reports, so they need the gateway.
- **A read-only `--user`:** A tester showed that such a gateway got no handover, because it reported with its own account. It now also reports with the account of the last canceled write (`TestUnreachablePrimaryIsReportedForWriterWithoutGap`, seen to fail without the fix). That costs a second connection for each report.
