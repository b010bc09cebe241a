# A malformed reply reached another client

Found by a tester (a model). `HGETALL` of a corrupt hash sent more elements than it announced, and other clients received them.

**Cause.** Shared connections match replies by position alone.

**Fix.** An `ECHO` of a random marker follows each range read, whose reply is delivered only if the marker comes next. It costs one more command. The gateway, the Go client and a forwarding node all do this.

**Test.** `TestMalformedReplyNeverReachesAnotherClient` and `TestMalformedForwardedReplyShiftsNoOther`, seen to fail without the fix. The case was not rerun on real processes.
