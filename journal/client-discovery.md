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
