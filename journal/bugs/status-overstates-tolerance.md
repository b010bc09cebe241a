# Status counted voters that could not acknowledge

**Found** by a tester, which is a model. With a voter's disk hung or its links cut, status said `healthy` and that a zone may fail. The loss of one
then stopped the shard.

**Cause.** Every voter that answered the controller counted.

**Fix.** A node reports a log that has synced nothing for 3 s. Neither such a voter nor one without a stream counts, and status warns of both.

**Test.** `TestToleranceCountsOnlyVotersThatCanAcknowledge` fails on 8207e64.

**Cost.** None.
