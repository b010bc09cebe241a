# An abandoned write overwrote another sender's later write

Found by a tester (a model). A link delayed a write past its `UNCERTAIN`, and it then overwrote a write acknowledged through another gateway.

**Cause.** A fence is known only to its own sender.

**Fix.** Each attempt has a lease that `CASCADE.DEADLINE` states on the primary's clock: 500 ms, or 5 s for a large write, and up to 10 s after late refusals. A sender that gives up reports `UNCERTAIN` only after the lease. One call now raises a fence by at most 65,536, so a client cannot overflow it; that has no test. A departed client's write can still execute until its lease ends. A canceled Go call may wait for the lease, which a tester measured as 5 s for a large write. That tester also found that a forwarding node and the gateway ignored a client's own deadline: the first now redirects such a write (`TestWriteWithDeadlineIsNotForwarded`), and the second refuses the command. The cost in throughput was not measured.

**Test.** `TestUncertainWriteNeverFollowsWriteOfAnotherSender` and `TestForwardedLargeWriteEndsAtTheTimeout`, seen to fail without the fix. The tester's case now holds on real processes.
