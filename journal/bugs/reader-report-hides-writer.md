# A read-only client's reports hid a writer's

- **Found by:** a reviewer (a model), by reading. It was not shown on real processes.
- **Symptom:** A busy primary that a writer could not reach kept its role, if a read-only account reported the same to the same voter more often.
- **Cause:** One limiter paced both kinds of report, and only a writer's moves a busy primary.
- **Fix:** Each kind has its own limiter.
- **Test:** `TestReportsOfReadersHideNoReportOfWriter`, which fails without the fix.
- **Cost:** None.
