# Numbered sessions

## The problem

The gateway wrapped each plain write in `IDEMPOTENT`. That depends on the gateway's clock, cannot wrap `EXEC`, gives no
order, and passed the guard of the `payments` role although a library's own re-send gets a new id.

## Options

| Design | State on the shard | Verdict |
|---|---|---|
| `IDEMPOTENT` | A record for each write, for ten minutes | The four faults above. |
| One request in flight for each session (Raft, TigerBeetle) | One reply a session | A pipeline would be stop-and-wait again. Not built. |
| Sequence numbers with a fixed window (Kafka) | The last five batches | Gives order, but too few replies. Not built. |
| A session for each client | One header a client | Pools open thousands of connections during a failover, and each would first need a commit. Not built. |
| **A session for each stream: increasing numbers, and a table of replies as in NFS 4.1** | One header, and one reply for each request in flight | Built. Replies are overwritten, so nothing is deleted before eviction. |

A lone `TRANSFER` is not numbered, so payments cost the primary nothing more. The price is `duplicate` in place of `ok` after a
re-send. Pipelined `HSET`s through one gateway connection, with the `small` cluster on 8 busy cores: 58,800, 51,200 and
50,200 a second when numbered, against 41,200, 35,600 and 39,700 inside `IDEMPOTENT`.

Sessions expire without a clock: a new one evicts the least recently used of 8 entries in a table of 65,536. Creating a
session implicitly with request 1 would save a round trip, but a re-sent request 1 would then execute twice after an eviction.

## Order needs more than numbers

- Unnumbered payments must keep their order too. A node extended a refusal only to the input that it had already read, so a
  request on the wire could overtake a refused one. `CASCADE.RESUME` extends it until the sender has seen it. `UNCERTAIN` had to count as well:
  a re-elected primary would otherwise run the requests behind a discarded frame.
- A read that is sent again can see a later write of its own pipeline. Holding every write behind every read would cost a
  round trip for each pair, and recording every read would make reads writes. Only a read that a write to its shard follows is recorded, and the
  write waits if that read has already been sent. Doing so only for equal keys was [wrong](independent-check.md).
- After a lost connection, a transaction with `WATCH` must abort unless it has executed. `CASCADE.NUMBERED` without a command decides that in one step.

Before format version 3 there is no session and no fallback to the wrapper. A plain write in flight at a failure gets `UNCERTAIN`, so gateways upgrade last.

## Fencing what a sender has given up on

Payments have no number, so one that lay in a paused node's socket could execute after its `UNCERTAIN` and after later writes. For the same reason,
`DISKFULL` on a retry said nothing about the first attempt, and became `UNCERTAIN`.

| Design | Verdict |
|---|---|
| Number every payment | Two more writes for each. Not built. |
| Bind each attempt to an epoch | Needs no storage, but misses a delay within one epoch, and requests that were sent ahead to a candidate. Not built. |
| A deadline on the node's monotonic clock | Rests on clock rates, which idle standby connections would have to track. Not built. |
| A generation in the session record | Every stream of payments would need a session, and a client can move to another stream. Not built. |
| **A fencing token for each process and shard, in one of 65,535 stored counters** | Built. Nothing is opened or evicted, and a collision costs one retry. |

The token rises only when a sent write is given up on, and `CASCADE.FENCE` is pipelined before the next request. A failover therefore costs one small
transaction for each gateway and no round trip, and a payment costs the primary one lookup in a map.

A fence does not help until a later request carries it. In the [independent check](independent-check.md), eight abandoned payments were written to a standby connection during a partition,
and the kernel delivered them at its third retransmission, 1.4 s later. Resetting a connection at every cancellation would let one impatient
client starve the others whenever commits are slow. It is reset only if the canceled request is still unanswered after 750 ms, and never twice in a row.
