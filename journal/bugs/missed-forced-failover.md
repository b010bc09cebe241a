# A gateway kept using the voters that a forced failover had replaced

Found by a tester (a model). Its requests failed although the shard had a new primary.

**Cause.** Discovery took the first answer of a known voter, and asked others only if none answered.

**Fix.** Each refresh also asks a seed, and one relay or reader of each region, and adopts a newer epoch. That costs a few connections every 30 s, or twice a second while requests fail.

**Test.** `TestForcedFailoverIsFoundWhileOldVotersAnswer`, seen to fail without the fix. The case was not rerun on real processes.
