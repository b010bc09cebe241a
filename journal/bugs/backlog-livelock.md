# After an outage, a backlog of expiring writes failed every later one

Found by a tester (a model). With 70 ms to the primary and 200 payments a second, a gateway completed none in the 38 s after an outage of 3 s. So did a Go client whose calls had timeouts. Release 8207e64 recovers at once.

**Cause.** A [lease](late-abandoned-write.md) ends with its caller's timeout. The oldest write of a backlog therefore had less than a round trip left, the node refused it, and that refused all requests behind it. By the next attempt another write was as old.

**Fix.** When a node refuses a write whose caller's time is up, the stream takes the duration of that attempt as the time that a write needs. It fails the queued writes that have less than 1.5 times that left, without sending them, and sends the others at once.
The gateway, the Go client and a forwarding node share this code.

**Rejected.** A running estimate of the round trip is wrong just after a pause or a failover, and would fail writes that have enough time. Letting later requests pass a late one would give up the order of a connection.

**Test.** `TestBacklogOfOutageFailsNoLaterWrite`, seen to fail without the fix. Both of the tester's cases now recover within a second.

**Short timeouts.** A new call whose timeout was below the round trip was still sent, and its refusal made the others retry. With five calls a second of 50 ms at a round trip of 70 ms, the tester saw 4 to 10% of
the calls of 250 ms fail; release 8207e64 fails none. Such a write now fails unsent if its timeout is below the connection's shortest round trip, of at least two. Unlike a running estimate,
a minimum does not rise in a pause. Its `CASCADE.DEADLINE` is still sent, so a link that has become faster fails only the writes of one round trip.
`TestCallWithShortTimeoutFailsNoOtherCall` was seen to fail without that. A connection's first writes, and those that jitter makes late, are still refused by the node.

**Cost.** One more round trip after such an outage. A Go call can fail shortly before its deadline.
