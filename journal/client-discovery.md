# How the Go client finds a new primary

## Problem

A paused or powered-off primary closes no connection. Stock clients wait for a read timeout and then for a
topology refresh: 10 s for valkey-go and over 70 s for go-redis with default settings, and 2 to 3 s tuned. The
servers publish a successor about 0.33 s after such a fault, so the client would be most of the write gap.

## Options

| Option | Cost after publication | Verdict |
|---|---|---|
| Short request timeout, then refresh | Half the timeout on average. A timeout below the 200 ms stalls that must be tolerated re-sends every payment during each stall. | Not built. |
| Poll `CLUSTER SLOTS` on a replica | Half the period; 10 ms polling from 10,000 clients is a million requests a second. | Not built. |
| Long-poll three voters with `CASCADE.WAITPRIMARY` | One message and one connection setup. 1.5 requests a second per client and shard. | Chosen. |

Three watchers outlast the loss of the primary's zone (one other voter) plus one more. `CLUSTER SLOTS` has no
epoch, role or region, so the member list comes from a second command, `CASCADE.ROUTE`. The epoch makes
discovery monotone: a resumed old primary cannot pull a client back, so `MOVED` is only a reason to retry.

`TestSilentPrimaryIsLeftAtPublication` runs on a fake clock and requires the reply at the very instant of
publication, which shows that no timer is on the path. On real processes, the first complete version gave gaps of
327, 331 and 334 ms for a pause, a power loss and a one-way partition, with a failure timeout of 300 ms.

## When the election itself takes 25 ms

Three watchers were enough while a failover took 330 ms. With a budget of 50 ms for the whole gap, the client's own steps
mattered: the news reached a watched voter up to one heartbeat after the winner had it, and a new connection then took
three round trips (TCP, TLS, `HELLO`), with the winner signing handshakes just when it has a backlog.

| Option | Round trips from the election to the re-sent request's arrival | Verdict |
|---|---|---|
| Three watchers, then dial | 4, and a heartbeat if the winner is not watched | Replaced. |
| A full pool open to every voter | 1 | Rejected on paper. valkey-go allocates its ring in advance, about 1.5 MB for each connection: near 1 GB at 64 shards. |
| Raw sockets kept open, and given to valkey-go at the failover | 2, because it sends `HELLO` and waits | Not built. |
| Watch every other voter, and re-send on the watch connection | 1 | Chosen. |

The winner's `CASCADE.WAITPRIMARY` returns exactly when its connection is needed, so one connection does both jobs, and the
long poll doubles as its health check. A shard costs six connections in place of five. The rings now shrink with the shard
count. Only released commands are used, so this works against the first release too.
`TestBacklogIsResentWithoutConnecting` makes each dial take 100 ms of a fake clock, and requires 500 payments to finish at the instant of the election.

## Other shards' primaries without the store

Voters elect without the store, so its routes can be stale, and a node cannot tell: a store with a full quota still answers reads.

| Option | Verdict |
|---|---|
| A new primary announces itself to the fleet | 1,855 TLS handshakes on the node that has just taken over, and no help for a node that alone is cut off from the store. |
| Gossip | Constant traffic among idle nodes, and any node could misdirect any shard. |
| Ask each shard's voters after a route was given to a client | Built. Nothing while idle, at most 20 small requests a second otherwise. The first client may get the stale route, and its retry the right one. |

An isolated primary kept naming itself. Answering every topology request with an error would fix that, but a client whose
seeds are all in a shard without a quorum could then reach no other shard. So the node leaves out only its own shard while it
reaches another, and answers with an error once it reaches none.

## What valkey-go needed

- Its cluster client keeps routing private, so the client uses one single-node client per connection and
  routes by itself.
- Its `Close` sends a `PING` and waits up to 1 s for a silent peer, `tls.Conn.Close` can wait too, and a call
  that waits for a free entry of its ring ignores its context. Cancelling calls is therefore not enough to leave
  a primary. The client owns the dialer and closes the raw sockets, which fails everything in flight at once.
- Connections redial unannounced, so `READONLY` is sent with every replica batch instead of once.

## Cost

`cascade bench capacity` used 3.8 s of CPU to generate and send 308,000 payments and then read each one back:
at most 12 µs per payment for both, so 400,000 payments/s needs fewer than 5 cores. One process drove 459,000
`GET`/s, at which the server was the limit. Both are single runs on a busy machine.
