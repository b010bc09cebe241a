# A gateway that is cut off from several voters gets its handover late

- **Found by:** a tester (a model), on real processes.
- **Symptom:** A gateway that reached one of five voters wrote nothing for 71 s, while status said healthy. With two it waited 31 to 33 s, and with four 11.8 s.
- **Cause:** `reportUnreachable` dials one random voter in each cycle. A blocked one costs a second dial timeout, and the primary then restarts its [window of 3 s](partly-unreachable-primary.md).
- **Fix:** The report goes to a voter whose watcher is connected.
- **Rejected:** Reporting to all voters, which after a crash would make each client open 16 connections a second.
- **Test:** `TestUnreachablePrimaryIsReportedForWriterWithoutGap`, seen to fail without the fix.

A reviewer (a model) then suspected that a read-only account can mask the report. It could: the gateway reported only for the account of the last canceled write, which may lack the permission to write. It now reports for each such account, to different voters.
The same test has that case, seen to fail without the fix. It was not run on real processes.

**Cost:** One report for each such account in place of one. It was not measured.
