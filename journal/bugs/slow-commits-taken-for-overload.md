# The Go client took slow commits for an overload

**Found by** a tester, which is a model, before the release. With 450 ms added to every disk operation, 11 to 20% of 200 payments a second got `ErrOverloaded`. The earlier client paid them all, after 4 to 6 s.

**Cause.** The [bound on the client's backlog](../accepted-work-first.md#3-the-backlog-hid-in-the-client) took any growth for an overload. A higher latency raises the backlog too, and bursts of replies make it a sawtooth.
The bound then allowed less than the rate times the latency, so it never ended.

**Fix.** An overload also needs results less than 100 ms apart for a quarter of the time, or a latency of 10 s. The bound ends if replies stay late under it for 10 s. The like bound for each payee's shard was removed.

**Tests.** `TestSlowCommitsAreNoOverload`, `TestLimitEndsIfRepliesStayLate`. The tester's program had no error in eight faults of 300 to 600 ms.

**Cost.** A connection that an overloaded node serves only in bursts relies on the node's refusals for longer.
