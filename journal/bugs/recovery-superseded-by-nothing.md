# A forced failover was refused for an overlapping recovery that did not exist

**Found by** a run of the CI. The second forced failover of `TestForcedFailoverCommitsWithVoterOfLostBranch` failed with "superseded by a later change to the same shard: an overlapping recovery". No other operation had run.

**Cause.** A step kept the record's identity only if no node contradicted the record at its planning. Nodes also do that for a moment if they have read a later layout than the controller, as while old voters return.
The step then had no identity. Once the record looked current again, any identity differed from none. The log shows that the step had none; which node's report caused that is inferred.

**Fix.** The step keeps a contradicted record's identity too, as `unconfirmed_store_id`, and only another identity supersedes it. The stricter checks for a store that may be an old copy still apply to such a step.

**Test.** `TestOnlyAnotherRecordSupersedesRecovery`. The fault test is unchanged.

**Cost.** A stored step has one more optional field, which release 0.5.0 ignores.
