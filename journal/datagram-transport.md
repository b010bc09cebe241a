# A transport for long links that lose packets

**Problem.** On hosts with CUBIC, 1,500-byte packets, 70 ms and 0.1% loss, a relay applied 3,260 of 40,000 payments/s. Every
earlier figure had hidden that: the emulator has no congestion window, and the test machines defaulted to BBR and 60,000-byte packets.
The first step was therefore `emulation/packetlink`, which carries real packets between two network namespaces.

## Options

One TLS stream over that link: 140 ms, 50 MB/s, a queue of 50 ms. "Live" writes 38 kB every 4 ms (9.5 MB/s), and its lag is
beyond the one-way delay. Each cell is one run of 12 s on a machine busy with other work, so processor times are rough.

| option | live lag p99 at 0.1% | at 1% | bulk MB/s | live bytes | live cores, sender / receiver |
|---|---|---|---|---|---|
| TCP, CUBIC | carries 1.1 MB/s | | | 1.06x | |
| TCP, BBR on the socket | 147 ms | 1,118 ms | 12.9 | 1.06x | 0.06 / 0.03 |
| quic-go 0.66, which has only Reno | carries 0.8 MB/s | | 0.9 | 1.06x | |
| kcp-go with its congestion control | carries 0.08 MB/s | | | 1.32x | |
| kcp-go without it, 20+3 parity, window 8,192 | 18 ms | 157 ms | 17.2 | 1.34x | 0.31 / 0.20 |
| **`base/datagram`** | 8.6 ms | 16 ms | 44.9 | 1.09x; 1.14x at 1% | 0.18 / 0.16 |

Beside one CUBIC transfer on a full link of 10 MB/s and 70 ms without random loss, for 30 s:

| option | MB/s left to CUBIC, queue of 20 ms | queue of 70 ms | bytes sent for each one delivered |
|---|---|---|---|
| TCP, BBR | 0.30 | 0.98 | 1.07 |
| kcp-go without congestion control | 0.02 | 0.02 | 5.0 to 7.4 |
| `base/datagram` | 0.63 | 2.27 | 1.07 |

None is fair to CUBIC, but the chosen one takes less than BBR does.

BBR is cheapest, but stock Linux does not let an unprivileged process select it, every loss still stalls the stream, and the
default 4 MB send buffer caps catch-up. On separate machines it gave readers a median lag of 80 ms and caught up at 56,000/s.
It stays as the fallback where UDP is blocked. Neither library has a congestion control that is usable here, or lets one be
plugged in. So the stream layer is our own, and the parts that must not be home-made come from `crypto/tls` and `klauspost/reedsolomon`.

Parity below quic-go, which would hide random loss from Reno, was considered and not built. Reno regains one packet a round trip,
so one burst of loss would cost most of a minute.

## Congestion control

Each step was judged in the simulated link of `link_test.go`.

| step | result |
|---|---|
| Like BBR: pace at the highest recent delivery rate | 96% of the link alone. A second stream got a tenth of the first one's share, and a live stream beside them fell 14 s behind. |
| The same with an additive increase | Worse: 22% of the packets overflowed the queue. |
| A window that is cut on losses beyond the learned random rate | Shares of 0.7 to 1. Reordering counted as loss, and a live stream fell 4 s behind, until acks reported the reordering distance. |
| Pacing at 1.1 windows a round trip, not 1.5 | From 60% to 80% of a link with a 3 ms queue. |
| Fast growth only while there is no queue | CUBIC's share rose from 0.27 MB/s (queue of 50 ms) to 0.6 to 2.3. |
| A live stream keeps 1.5 times its use | Its p99 beside three bulk streams fell from 3.6 s to 0.7 s. |
| Behind a queue, learn only from rounds with few losses | A mistake. The estimate sank to zero, random loss became congestion, and one stream got a twelfth of the other's share. |

Two bulk streams still converge slowly: 1 to 4.5 between the 10th and 30th second. A snapshot uses 3 streams here, not TCP's 32.

Batching with UDP segmentation offload took the sender from 0.22 to 0.18 core and bulk from 39.6 to 44.9 MB/s, in one run each.
A TUN device splits the batches in software, so that understates a real device's gain.

On separate machines a reader below a single relay missed the 20 ms target, with a p99 of 39 and 62 ms. Commits stalled for up to
65 ms in that same minute, so the parents probably did too. With two relays, and with batching, it was 15 ms. The two changes were not measured apart.

## Readers that crossed the link

The planner took a relay that was 5 s behind for a sick one, and moved its readers under voters, over the same full link. The
relay now reports whether it waits for its link. The first measure, time blocked in the middle of a shipment, cannot see a link
whose shipments fit one packet, so shipments also carry the time at which they left.

## Relays on busy machines

**Problem.** Where a relay and two readers shared 2 cores, readers 140 ms away stayed 5 to 8 s behind at 40,000 payments/s. The first
guess was that the cores were saturated. In a reproduction they were 23 to 37% idle, while the worse relay's socket dropped 4% of its packets.
The default `net.core.rmem_max` gives a socket room for 184 packets, or 25 ms. The sender cut its window in one round of five, and had a
backlog in 991 of 992 rounds. The reproduction was milder than the report: the greatest lag measured was 2 s.

| option | verdict |
|---|---|
| `SO_RCVBUFFORCE`, or a sysctl | Not built. Both need a privilege. |
| Batched reads, more pacing | Not built. Segmentation and receive offload were already on, and neither helps a reader that is not running. |
| Report the socket's drops (`SO_RXQ_OVFL`), so that the sender does not cut its window | Not built. Each overflow would still stall the stream for a round trip, and an overloaded receiver would need another signal. |
| **16 sockets on one port (`SO_REUSEPORT`), with a three-instruction BPF program that spreads packets by number** | Chosen. It needs no privilege and no change on the wire, and costs 17 descriptors for each stream. The reader drains all sockets and sorts by number, so the sender sees no reordering. |

Runs in order, on separate machines at 140 ms, 0.1% loss and 1,500-byte packets, with two such relays. The counts cover both relays, and
include loading a million accounts. Lag is that of one reader from the 25th second, below the better relay in the first pair and the worse one afterwards.

| sockets | run | packets dropped by the sockets | rounds with a backlog | reader lag p99 |
|---|---|---|---|---|
| 1 | 185 s | 67,767 | 1,178 of 2,166 | 17 to 1,918 ms in windows of 15 s |
| 16 | 145 s | 1,663 | 18 of 1,928 | 18 to 52 ms in windows of 15 s |
| 1 | 75 s | 16,132 | 312 of 906 | 1,811 ms |
| 16 | 75 s | 636 | 17 of 940 | 53 ms |
| 1 | 75 s | 9,556 | 216 of 888 | 122 ms |
| 16 | 75 s | 5,509 | 24 of 939 | 46 ms |

In the first run with 16 sockets, the only three rounds with heavy loss came in the first 20 s, at 3 to 7 times the live rate.
The relay's processor time was 0.31 to 0.39 core before and 0.33 to 0.46 afterwards, in samples of one second.

## One relay in a region

The relay and its reader shared 8 cores, at 140 ms and 0.1% loss. The two settings alternated in runs of 40 s.

| `batchInterval`, `blockDuration` | lag p50 | lag p99 | greatest lag | retransmitted segments |
|---|---|---|---|---|
| 4 ms, 6 ms (in use) | 6.4, 7.1, 8.4 ms | 25.2, 13.3, 22.5 ms | 175, 45, 172 ms | 3, 0, 2 |
| 2 ms, 3 ms | 4.2, 3.3, 4.2 ms | 15.6, 9.2, 15.6 ms | 51, 86, 80 ms | 0, 0, 0 |

The shorter intervals meet the 20 ms target. They are not in use yet, because they double the wake-ups of every committed feed and add parity,
and neither cost was measured, least of all on 2 cores. The two changes were not measured apart. Both runs that missed the
target had a loss that parity did not restore, so a lower `blockFailureRate` may be the cheaper remedy.

## Review of the stream layer

| finding | remedy |
|---|---|
| A peer that sent packets but no valid ack kept a stalled stream open forever, and the list of packets in flight grew. | The silence timeout also covers acks. |
| The sender believed any receive window, so a peer could make it keep segments without limit. | The window is clamped. |
| One host without a certificate could take all 1,024 streams of a port, and keep those of the admin port, which had no idle timeout. | 128 for each host, and an idle timeout. Eight hosts can still fill a port, which leaves relays with TCP. |
| Whoever sees a stream's packets can reset it, as with TCP. So can a forged ICMP error that guesses the dialer's port. | None. TLS protects the contents, and the child reconnects. |

A datagram without a valid connection ID creates no state, and gets a reply no larger than itself. Fuzzing the parser (4.3 million inputs) and
sequences of packets (3.7 million) found no crash.

## Many streams on one link

**Problem.** 32 streams that need 6.4 MB/s delivered 5.0 on a link of 8 MB/s. A slow stream has one or two packets in a block, so its parity is as large as
its data. That filled the queue, and the resulting loss was learned as random and added more parity. A queue of 5 ms was below the 13 ms that counted as one.
The fairness check had also been loosened from 1:2 to 1:5, to pass with a share of 0.22.

Steps in the simulated link, which gained a CUBIC flow:

| step | result |
|---|---|
| A budget for parity beyond an eighth, halved by a standing queue of 2 ms. Acks leave at an arrival, since their 4 ms timer would look like that queue. | 32 streams deliver everything. 128 behind a queue of 5 ms still fell 9 s behind, probably because they never saw an empty queue. |
| The budget starts at 1/64 | All deliver everything. |
| Count UDP and IP headers, after real packets showed a lag of 7 s with 128 streams | The model had been wrong: writes of 200 bytes need 105% of the link without any parity. |
| Space short segments by twice the queue's delay | 4% overflow behind 5 ms. |
| Space them by 8 ms while the budget is exhausted | No overflow. Chosen. |
| With a queue of 1.5 ms, which cannot be seen: no extra parity if none meets the target | Overflow falls from 25% to 4%, and lag from 6.6 to 0.5 s. |
| Also halve the budget on unexplained loss | Rejected. It changed little there, and a lone slow stream at 1% loss had a p99 of 154 ms in one seed of four. |
| A new stream starts with the greatest additive growth, and a backoff keeps 0.6 of it | Shares of 0.52 to 2.14 in 48 seeds, one of them outside 1:2. Before, two of six were. |
| Back off at a queue of 30 ms, to synchronize the streams | Much worse: shares up to 15, and CUBIC took 92%. |
| Back off by only 0.85, and tolerate five standard deviations of loss | All 64 seeds within 1:2, but CUBIC's share halved and a slow link overflowed by 10%. |
| Double the wait before a probe each time one ends in congestion | With the new growth rule, CUBIC gets 6 to 20% beside a bulk stream and a queue of 5 ms, up from 1.4%. The two were not measured apart. |

Real sockets and the kernel's CUBIC over `packetlink`, 140 ms, four cores, without TLS. The builds alternated, three runs each; the first two new runs
preceded the last steps above, which changed only the row of 128 streams.

    go test ./internal/testing/emulation/packetlink -run '^$' -bench DatagramStreams -benchtime 1x

| figure | before | after |
|---|---|---|
| 32 streams, MB/s of 6.4; lag p99 | 5.0; 10.6 to 12.9 s | 6.4; 117 to 121 ms |
| 128 streams | 4.6 to 4.8; over 9 s | 6.4; about 110 ms |
| CUBIC beside 32 streams, queue of 5 ms, MB/s | 0.01 | 0.81 |
| CUBIC beside one bulk stream, queue of 5 ms, MB/s | 0.09 to 0.11 | 0.24 to 0.39 |
| One stream of 9.5 MB/s, lag p99 at 0.1% and 1% loss, ms | 7.6 to 7.9; 8.9 to 9.4 | 7.5 to 7.7; 9.0 to 9.1 |
| One bulk stream on 50 MB/s; three on 25 MB/s | 47.1 to 47.7; 23.5 to 23.8 | 47.5; 23.8 |

A bulk stream is still unfair to CUBIC behind a short queue.

## Paths that break after the handshake

Only the handshake chose the transport, so a path that passed it and then dropped packets was dialed again for ever. A longer probe cannot
help, since a path may fail after any number of packets. A connection that is closed while silent now suspends UDP to its address. A dead or partitioned
peer looks the same, so the first suspension is only 5 s, and it ends as soon as TCP fails too.
