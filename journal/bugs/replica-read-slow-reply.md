# `ReadAfter` never got a reply that took over 6 s to arrive

**Found by** a tester (a model). A value of 4 MiB on a link of 500 KB/s failed on three healthy replicas, while `Read` succeeded.

**Cause.** valkey-go's `PING` waited behind the reply, and closed the connection after `ResponseTimeout`. [The change feed](feed-slow-line.md) had the same mistake.

**Fix.** The `PING` still keeps an idle connection busy, but has no timeout of its own. The socket closes itself when no byte has arrived for `ResponseTimeout` and two intervals of that `PING`.

**Rejected.** The feed's solution, without `PING`, finds a dead idle connection only at its next use, and never if the callers' timeouts are shorter.

**Test.** `TestReplicaReadPassesSlowReplyAndLeavesSilentReplica`, seen to fail without the fix. The tester's script now holds.

**Cost.** A silent replica is left after 7 s, where it took 6 to 7 s. That is 2 s beyond `ResponseTimeout`, so `TestReplicaReadLeavesSilentReplicaAfterResponseTimeout` is expected to fail.

**Fixed.** While calls are in flight, the limit is `ResponseTimeout`. A first attempt started that timeout at each write, and failed the test: the reply to the `READONLY` before the read ended it.
