# `recover-store` started a restored shard empty

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With only the empty relay and readers up, the command made readers of the restored voters, and the shard served without its
  payments.
- **Cause:** An empty node was accepted as the source while voters were unreachable.
- **Fix:** A recovery refuses if every reachable node is empty and a voter is unreachable.
- **Test:** `TestRecoveryContinuesOnlyFromTheRestoredTarget`.
- **Cost:** to start a shard empty, its voters must run, with empty disks if need be.
