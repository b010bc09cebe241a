# A reader that had been elected could not become a voter again

- **Found by:** a tester (a model), once on real processes. Three more tries did not get that node elected.
- **Symptom:** A voter that had missed `set-role v1 reader` led during an outage of the store, and added v1 to the ack set again. v1 was then elected. Afterwards `set-role v1 voter` failed 46 times with "became the primary".
- **Cause:** The planner refused every change of the primary's role, although only a demotion needs a switchover first. No write is at risk, since elections and commits go by the membership in the log, and not by the plan.
- **Fix:** The primary may become a voter.
- **Test:** `TestElectedReaderCanBecomeVoterAgain`, which fails without the fix. It was not rerun on real processes.
- **Cost:** None.
