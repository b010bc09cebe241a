# The Go client re-sent an oversized transaction

Found by a tester (a model). Other payments were blocked for 60 s.

**Cause.** The node closed the connection before `EXEC`, which looked like a lost reply.

**Fix.** The client checks each command's size first.

**Test.** `TestOversizedLegIsNeverSent`, seen to fail without the fix. The tester's case now holds on real processes.
