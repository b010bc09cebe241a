# Stock clients at a change of primary

## Problem

One `MOVED` makes go-redis reload its slots and dial a connection for each waiting request. After a switchover, 50 clients did that together, each with
a backlog. Figures are for such clients at 40,000 payments/s over TLS, unless stated.

## Switchovers

| Option | Late, with a switchover every 7.5 s (one run each; nodes and clients on 12 cores of a busy machine) |
|---|---|
| `MOVED` at once | 16.1%; longest wait 2.4 s |
| The same, with handshakes queued by the [event loop](event-loop.md) | 13.0%; 1.0 s |
| Forwarding, and one `MOVED` every 50 ms (chosen) | 1.6%; 0.37 s. A run with several needless elections gave 4.9%. |
| Delay each `MOVED` instead of forwarding | Not built: the delayed requests are late themselves. |
| Relay each connection's bytes | Not built: it needs as many handshakes, and cannot retry. |
| Assert the client's role under the node's certificate | Not built: it adds trust and a wire format. Keeping the client's password in memory needs neither. |

On separate machines, no payment was late at any of four switchovers. In the next 10 s, while clients opened their pools, 128, 268, 6,308 and 0 were.
The target of 0.05% allows 600. The third case hit both application machines at once, and was not traced.

Connections that open after the switchover are forwarded too: go-redis grows its pool during the gap, so redirecting those would move every client at once.
The executor offers a group for forwarding where it would have written `MOVED`, so holding, ordering and the fate of requests in flight needed no second implementation.

## The floor of a reconnect

Least processor time of 400 TLS 1.3 handshakes in Go, in µs, on a busy machine:

| Certificate, key exchange | Server | Client |
|---|---|---|
| P-256, X25519 with ML-KEM (kept) | 265 | 445 |
| P-256, X25519 | 241 | 516 |
| Ed25519, X25519 with ML-KEM | 345 | 544 |
| RSA-2048, the same | 1,277 | 482 |

A password costs one SHA-256. Default go-redis resumes no session. A 4-core primary under 20,000 payments/s took 3,000 simultaneous
connections through `HELLO` in 1.7 and 1.9 s, against 3.2 and 3.4 s before. At 10,000 payments/s:

| Option | Time for the storm | Payments' p99 over 3 to 4 s | Runs with an election |
|---|---|---|---|
| Handshakes on all idle processors | 1.0 to 1.1 s | 19, 36 ms | 0 of 2 |
| On half of them, yielding every 250 µs (kept: the longest wait of the loop for a processor fell from 3.6 to 1.2 ms) | 1.2 to 1.5 s | 22 to 43 ms; once over 200 | 0 of 8 |
| and accepting only 32 connections ahead of the handshakes | 1.1 to 1.7 s | 28 to 50 ms | 2 of 6 |

**A storm therefore still delays payments by tens of milliseconds.** It causes four or five garbage collections of up to 45 ms each.

**The longest wait after a kill misses 0.5 s, and the library sets it.** go-redis 9.24 dials the dead address five times, 100 ms apart, before it
reloads the slots. A request that waited for a free connection meanwhile can start its own five, and so can the reload. At only 5,000 payments/s
the longest wait was 1.2 s before these changes and 1.3 s after. On separate machines at the full rate it was 1.8 s. The gateway avoids all of this.

## Where the late payments come from

On separate machines, switchovers still left 1.1, 13.4 and 19.3% late. Those runs had 2, 12 and 7 unplanned changes of primary, six of them 5 s after
a switchover, when the last clients were moving. In the worst run the clients stayed on a forwarding node whose host starved it.

A smaller model has 20 clients at 16,000 payments/s on 3 cores, five voters on 5, and a sleep of 2 ms before each of a client's writes. It leaves out the cost of packets.
A timeline of its dials showed that moving is not the problem: a client opens about 12 connections, and its payments take at most 30 ms. But its pool allows 40.
The next delay of 20 to 30 ms, from a garbage collection on either side or from the next switchover, makes all clients open the rest together.
At 0.55 ms of the client's processor and 0.4 ms of the node's for each, 600 dials saturate both for 200 to 400 ms.

| Three alternating runs, each with four switchovers in 36 s, on a busy host | Late (%) | Median write gap (ms) |
|---|---|---|
| Before | 2.3, 1.4, 0.59 | 21 |
| Standby connections and batched writes for forwarding; waiting handshakes count as a bulk load (not measured apart) | 2.7, 2.0, 0.03 | 12 |
| and handshakes on one processor of eight, not four (kept) | 0.77, 0.17, 0.59 | 15 |

Slower handshakes help because only the requests that dialed wait for them, while the open connections keep working. They cost nothing after a kill: the longest wait was
1.4, 1.8 and 1.6 s, against 1.5, 1.6 and 2.0 s. The first payment returned 0.46 s after a kill, of which the library's five dials take 0.4 s.
None of these nine runs had an unplanned election, so they do not show what the longer timeout during a storm gains.

One `MOVED` every 200 ms made no difference (0.79% against 0.51%, one run each), and would keep clients on a starved node for longer. `ASK` cannot open a pool
gradually, because go-redis reloads its slots after that too.

## A stop on a starved machine

With six clusters on two cores of a busy machine, `TestStoppingPrimaryForwardsAndThenRedirects` failed in 4 of 24 runs, and in none of 8 with up to four clusters on four cores. No reply was wrong.
Three runs ended in a closed connection or in `UNCERTAIN ... context canceled`, so the node was exiting while its client still used it. It takes 200 ms without a request for the departure of its clients,
and a pause of either process looks the same. In the fourth, the node answered `UNCERTAIN` for a write in flight at its handover. Waiting until each connection has had `MOVED` would need no
timeout, but one idle connection of a pool would then delay every stop by 8 s. It was not built.
