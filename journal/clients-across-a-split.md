# Clients across a split

**Problem.** Package `routing` fixed the shard count at its start, and repeated a request on the same shard after `MOVED`. At a fork it must move requests to another shard,
execute an unanswered one once, and keep each key's order, for the gateway, the Go client and a forwarding node.

## Who moves a request

| Option | Verdict |
|---|---|
| The request ends with `MOVED`, and its caller submits it again | Three callers would each need the order and the session's number. A gateway spreads a client's requests over several streams, so the numbers of one session could reach the child out of order. |
| The stream hands its requests to a stream of its own to the child | Chosen. It happens between two attempts, when nothing is in flight, and `MOVED` already ends an attempt. One queue becomes one queue, so the numbers stay in order. |

A later request must not overtake those. The Go client routes each call by one map, and awaits it. The gateway keeps a client on the old map until none of its
unfinished requests has a moved slot, and pauses its input until then, or an endless pipeline would never leave.
After two splits of one slot, a stream keeps sending to the first child, whose own stream forwards: going straight to the grandchild would overtake.
A forwarding node knows no other shard. It redirects, or answers `UNCERTAIN` if an attempt was lost.

## The unanswered write

| Option | Verdict |
|---|---|
| Ask the source, which replays the stored reply or says `MOVED` | The moved slots would depend on the source after the fork, and the ownership check would have to follow the session's. |
| Repeat it at the child, with the same session and number | Chosen. The child has the source's sessions as of the fork. |

That had a hole. A session's id came from its sequence, and after the fork both logs use the same sequences. A session that the source opened just after the fork could have the id of
another sender's on the child, once in 65,536 times, and get that one's stored reply. Each shard now offsets its sequences by 2^32 times its index. Such a retry gets `NOSESSION`, and the client `UNCERTAIN`.

The first version reset its retry delay after a handover only if the attempt had had a success. A test on the fake clock showed the *remaining* slots then waiting for up to 128 ms.

## Learning of the fork

Every client already blocks in `CASCADE.WAITPRIMARY` on the source's voters. A change of the shard's slots now ends that wait, so the map arrives with the first `MOVED`, without the store.
Connecting then would cost the child's voters 15,000 TLS handshakes from 1,000 gateways, in the milliseconds in which they elect. The routes name a child from the start of its copy, and clients connect then.

## Clients of release 0.4.0

They would be safe without any change, because the source executes nothing for a moved slot. But each such request would be repeated until its timeout, and slow its whole shared connection.
So a split is refused while one is connected, and one that connects later gets `NOPERM` for moved keys. That release treats the code as a refusal of one attempt. `ERR` would have been wrong:
it reports that as the command's result, even after an attempt with an unknown outcome.

## SCAN

Both sides hold the other's keys for a while, so `SCAN` filters by owner. A scan that spans the fork would then silently miss the moved keys. Its cursor is a 64-bit hash, and libraries parse it as an integer.

| Option | Verdict |
|---|---|
| Overwrite the cursor's low bits with a tag | Rounding down repeats keys, about once in 50,000 pages at 10^10 keys, and `SCAN` promises each once. |
| Storage ends each page at a multiple of 65,536, and the low bits hold the shard's slot count | Chosen. Each split lowers that count, so an earlier cursor is refused. |

**Tests.** `TestClientsFollowSplits` splits a shard and then its child, on real processes, while a gateway loses 2% of its reads of replies and every one with `MOVED`. Each `INCR` must return its key's next value.
`handover_test.go` in `routing` and `split_test.go` in `gateway` fix each race on a fake clock.
