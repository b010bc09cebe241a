# Reader lag on long, lossy links, and catch-up beside commits

All figures are from 29 nodes on separate virtual machines at 40,000 payments/s, with round trips of 70 and 140 ms to the two
regions and 0.1% loss each way. Packets there hold up to 60,000 bytes, so a stream loses fewer of them than it would at 1,500.

## Reader lag

**Problem.** The target is a p99 of 20 ms beyond the one-way delay. The median met it, and the p99 was one or more round trips
higher. TCP delivers in order, so each lost packet holds up the stream until its retransmission arrives.

| option | verdict |
|---|---|
| Forward error correction over UDP | Not built. It needs a second transport with its own congestion control and encryption. It is the only option that would still work at several losses for each round trip. |
| Two connections from each relay to its parent | Not built. It doubles the bytes on the long link, and does nothing for a dead parent. |
| **A standby stream between the relays of a region** | Chosen. Two copies already cross the long link, and the protocol already skips frames that it has, for make-before-break. |

Apply delay on two readers of each region in three 30 s windows, as p99 minus the window's minimum, which removes the link's delay and the clock offset:

| region | one stream | with the standby stream |
|---|---|---|
| 70 ms | 87-159 ms | 19-32 ms |
| 140 ms | 175-313 ms | 26-57 ms |

It costs each relay one more local stream, 47 to 57 MB/s of egress. The target is still missed in most windows. What remains is
the commit's own tail, two 4 ms batching intervals, and the times when both links stall at once.

**Wrong guess.** Token reads from the load generator improved much less, from 112 and 271 ms beyond their floor to 53 and 119 ms, which at first
looked like a failed change. Those reads cross the same lossy link themselves. `cascade_node_apply_delay_seconds` was added to see the replica alone.

**A side effect found on the way.** When a region started, a relay that had not yet verified its log refused its readers, which then all
streamed across the long link until the tree was repaired. A starting parent now keeps its children waiting.

## Catch-up beside commits

**Problem.** In the first churn run, the return of a failed voter was several times followed by 2,500 to 3,000 late payments, in a second with a p99 of about 90 ms.
The voter fetched 100 MB or more from the primary, within the default budget of 200 MiB/s but above what these machines' links carry (66-215 MiB/s).

| option | verdict |
|---|---|
| A lower budget | Not built. It has to be tuned to each network, and slows every rebuild. |
| **The primary sends a voter that is far behind to another node first** | Chosen. Under `majority`, no commit needs that other node. |

Before the change, 13 gaps without a new epoch in one churn run reached 106 ms. In three runs afterwards there were 13, 8 and 10, up to 71, 115 and
87 ms, and the late fraction was 1.64 to 1.79% against 1.58%. Those runs also had TLS, other machines and many other changes, so they do not
show a gain, and none was measured for this change alone. The stalls that remain have another cause, which is unknown.
