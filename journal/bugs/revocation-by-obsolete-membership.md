# A forced failover said that the other voters cannot elect a primary, and they did

- **Found by:** a tester (a model), on real processes.
- **Symptom:** `set-role` had moved the voters to another region, while one former voter was down. That region was lost while this node fetched a snapshot.
  `force-failover` said `the other voters cannot elect another`, in place of the warning to keep clients away. They then acknowledged 50 payments, which were lost.
- **Cause:** Only a voter reports its membership. The report took the obsolete one of the lagging node, and counted the other former voters as its quorum.
- **Fix:** As in an election, a membership decides only for members whose logs are not later than the one that holds it. A member with a later log does not count as fenced.
  Nor does the membership of one generation say anything of [another's voters](recovery-misses-later-generation.md).
- **Rejected:** Requiring the membership of the source's own log. A reader that is a few frames ahead of the surviving voters would then cause a false warning.
- **Test:** `TestObsoleteMembershipProvesNoRevocation` fails without the fix.
- **Cost:** None.
