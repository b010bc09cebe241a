# The gateway refused requests within the limits

Found by a tester (a model). A write of 65,536 arguments got a protocol error.

**Cause.** `CASCADE.NUMBERED` adds four.

**Fix.** The parser allows for that wrapper.

**Test.** `TestRequestAtTheLimitIsAccepted`, seen to fail without the fix. The tester's case now holds on real processes.
