# Relays that stayed behind

## The problem

In the [production run](production-run.md), relays lagged by 10 to 80 s, in 7024824 too, and some needed snapshots. The first guess was that each move starts the
congestion window anew. The relays' logs give their position at every move, and refute it: a relay that moved every second or two was at most 0.9 s behind.

The long lags each came from one stream. Three relays moved under the same machine in the same second, and got a fifth to a third of the write rate for 94 s.
The host withheld 22% of that machine's time. A fourth relay moved under it several times meanwhile and kept up, so the machine had the capacity.
The benchmark moves only nodes that are current, so the three stayed there. 7024824 did the same under the same machine, which excludes this release's commits.

The logs hold no transport state, so the mechanism comes from the simulated link. With late wake-ups and bursts of loss, a current stream there stayed current, and one that
had fallen behind stayed at 0.3 to 2 MB/s:

- The pacer made up for at most 2 ms of a late wake-up. The window grew only while a quarter of it was used, so it could not compensate.
- Fast growth needed rounds without a queue, and jitter looks like one.
- Each burst of loss that ended a probe doubled the wait for the next.
- Only a stream that ran out of data was protected from backoffs, so falling behind removed the protection.

## Options

All figures are from the simulated link.

| option | result |
|---|---|
| Make up for any wait of up to 20 ms | Good in the model. With real packets, busy cores and a queue of 5 ms, each stall became a burst, and a bulk stream fell to 2 of 8 MB/s. |
| **Bursts of twice the average wake-up delay** | 4.8 to 5.6 MB/s there, against 6.1 before. |
| BIC's growth around the last congested window | No use of delay, and one line. But a second bulk stream got 0.35 to 1.0 of the first's rate. |
| An increment that restarts at each backoff, as in H-TCP | 77 to 85% of a link with a queue of 3 ms. |
| **An increment that grows by 6% a round, and keeps a quarter at a backoff** | 82 to 89% of that link, and shares of 0.77 to 1.53. It replaces the additive growth and the probes. The constants come from a random search. |
| Below a minimum rate, tolerate 3% of loss and grow by 10% a round | One stream on too narrow a link lost 10 to 27% of its packets. |
| **Below it, back off in proportion to the loss, and grow faster in each round without one** | 3 to 5%. |
| Let the minimum rate replace the protection of current streams | A mistake, which no test caught. A sudden loss of 10% put a stream 9 to 12 s behind, in place of 0.3. |

Seconds to catch up after 3 s on a narrow link, at 70 ms, in six seeds. A burst loses 3 ms of packets about once a second.

| | bursts | bursts, and wake-ups up to 20 ms apart |
|---|---|---|
| before | 3 to over 30 | 5 in one seed, over 30 in five |
| without the minimum rate | over 30 | 11 to over 30 |
| without the longer bursts | 2 | 2 to 4 |
| all changes | 2 | 2 to 3 |

The longer bursts matter for snapshots, which have no minimum rate. Between machines that wake up to 25 ms apart, one bulk stream uses 95% of the link, against 68% before and 50% in 7024824.

## Moves

A node left its old parent at the new one's first shipment, which is empty. The new stream starts three round trips behind, with a small window. The old stream now continues until the new one
has caught up, for at most 3 s, since a narrow link cannot carry both. Starting the new window at the write rate was not built: after a failover, every stream of a link would do so at once.
[docs/performance.md](../docs/performance.md#long-links) has the repeated runs. These are single ones on busy cores, with a move every 2 s and all changes together:

| link | reader lag p99 | 7024824 |
|---|---|---|
| 140 ms with 20 ms of jitter; this build's socket buffers limited to 208 KiB | 27 ms | 9.1 s, and 38% of the reads refused |
| 70 ms and only 14 MB/s | 1.2 s | 9.4 s |

So moves did cause outages, but on longer or narrower links than the production run's.

## Stalls that looked like a firewall

Found by reading. A stream that was closed while silent suspended UDP, unless TCP failed too. But a TCP handshake outlasts a stall of a few seconds, and a second stall within a minute meant
40 s on CUBIC. The suspension now ends if the peer answers the closed stream.

## Costs, and what remains

- On a link with half the needed bandwidth and a queue of 5 ms, four streams lose 14 to 17% of their packets, against 6 to 9% before. They still deliver 93% of its bandwidth.
- A bulk stream takes up freed bandwidth more slowly, which may be why one snapshot of three used only 78% of its link.
- Behind a queue of 5 ms, the kernel's CUBIC gets 0.31 to 0.53 of 8 MB/s beside a bulk stream, against 0.28 to 0.58 before: no gain. In the model it gets either 5% or 18 to 43%.
  Slower growth raised the worst seed to 18%, but left a fifth of an unshared link unused.
- A relay stays under a parent that is too slow for any other reason.
- The churn runs' lag on machines with three nodes and two cores was not traced, since those nodes' logs were not kept.
