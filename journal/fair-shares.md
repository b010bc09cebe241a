# A fair share for each account

## Problem

Overload shed nothing, and a light client waited for seconds behind a heavy one. `cascade bench overload` sends 1,000 payments/s while a second account
offers twice its capacity for 8 s. Three voters with TLS shared 3 cores of a busy virtual machine, and the load had one:

| The other account, before | Light p99 (ms) | Its last reply after the end (s) |
|---|---|---|
| Writes on 8 connections; through a gateway | 102; 110 | 1.8; 2.0 |
| Writes on 1,000; through a gateway | 4,719 and an election; 3,752 | 12.7; 11.1 |
| Reads; retries, on 1,000 | 276; 1,663 | 8.6; 13.6 |

The backlog waited in five queues, which the designs below met one after another:

1. The executor and the log: 16 MiB, which is 40 to 100 ms.
2. The queue of a class: 16 KiB of each of 1,000 connections.
3. The event loop's queue. TLS returns one record at a time, so small writes never left the loop for a class.
4. The sockets. With 8 connections, most of it was in the *client's* kernel, because the receive buffers had stayed small.
5. A gateway's shared upstream, which no node sees.

## Options

| Option | Verdict |
|---|---|
| Fair queueing inside the executor | Its overlay is trimmed by the oldest queued request, and the log behind it would stay one queue. Not built. |
| A fixed, smaller window | 1 MiB in 74 ms of a commit across regions is 12,000 payments/s. Not built. |
| Classes for each account, and a window that follows the latency | Kept. With 8 connections p99 fell from 102 to 59 ms on the busy machine. With 1,000 it was 713 ms. |
| Lanes in the event loop | Kept. The busy machine seemed to show no gain, because the load's one core was saturated: a light client in a process of its own had 48 ms where the one beside the load had 1,335. The first table's 1,000 connections include that error, and the gain of lanes alone is unmeasured. |
| Refuse by the age of the unread input | Kept. One `SIOCINQ` dates all input that has piled up. On 8 connections it refused nothing until `SO_RCVLOWAT` grew the receive buffer. |
| The node refuses a gateway's shared upstream | It refuses every client behind it at once. Removed by "Make refusals cheaper, and leave a gateway's backlog to the gateway". |
| The gateway and the Go client repeat a refusal with a backoff | A stream repeats its whole queue, and the caller learns nothing. Not built. |
| A default `rate_limit` | No number suits every machine, so it is off by default. |

## Measurements

Three voters with TLS on 7 cores of an idle 32-core AMD EPYC virtual machine, on tmpfs, a gateway on 4 and the load on 5. One run each, and none changed the primary.
Each cell has the light account's p99 in ms, and the served share of the capacity. An asterisk marks a run without refusals, whose backlog lasted 6 to 9 s more.

| Overload | A: all late connections within 250 ms | B: within 500 ms; the loop's queue counts; the gateway refuses too |
|---|---|---|
| Writes, 8 | 27, 84% | 31, 96% |
| Writes, 1,000 | 26, 59% | 24, 53% |
| Reads, 8 | 12, 93% | 9, 77% |
| Reads, 1,000 | 10, 65% | 8, 72% |
| Retries, 8 | 13, 83% | 12, 64% |
| Retries, 1,000 | 26, 109%* | 16, 52% |
| Gateway: writes, 8 | 36, 91% | 36, 100% |
| Gateway: writes, 1,000 | 66, 89%* | 77, 48% |
| Gateway: reads, 8 | 15, 110% | 6, 94% |
| Gateway: reads, 1,000 | 13, 134% | 11, 134% |
| Gateway: retries, 8 | 23, 117% | 21, 98% |
| Gateway: retries, 1,000 | 35, 113%* | 83, 99% |

**Refusing costs throughput, and waiting does not.** A backlog is read in large batches, while a refused connection that has caught up costs a read and a
write for each packet, as a served one does. The kept design refuses within 1 s, answers refusals on the event loop, and lets them share a write.
[Performance](../docs/performance.md#overload) has its figures.

On the busy machine, alternating closed loops of one account gave 130,000, 238,000 and 224,000 payments/s before, and 238,000, 199,000 and 212,000 after, which is too disturbed
to rank them. At 20,000 unpipelined payments/s the primary took 0.99, 1.23 and 1.27 cores before, and 1.26, 1.20 and 1.19 after.

### Two later attempts for 1,000 connections on a gateway

The voters, the gateway and both loads shared four cores of a machine with a load average of 45 to 450, so only the pairs compare. Each run offered twice the capacity in writes for 6 s.

| Design | Light account's median (ms) | Its p99 (ms) | Served (%) | Runs in which requests of the heavy account timed out |
|---|---|---|---|---|
| Unchanged | 87, 72, 78, 40, 52 | 319, 504, 283, 171, 182 | 53, 65, 68, 80, 67 | 3 of 5 |
| Batches of the event loop last at most 0.5 ms, not 16 jobs | 36, 37, 33, 29, 30 | 174, 295, 190, 135, 89 | 68, 25, 29, 52, 80 | 3 of 5 |
| Instead, every client is refused while its oldest request is 250 ms beyond late | 34, 39, 61 | 173, 219, 2,212 | 46, 52, 48 | 3 of 3 |
| Both | 27, 31, 37 | 116, 121, 342 | 59, 41, 51 | 2 of 3 |

The light account waits for polls, and the poller runs 16 reads of full buffers between two. Shorter batches lowered its latency in every pair, but served less in three. The commit
"Shorten the event loop's batches while its jobs are slow" has them; they need a run on an idle machine. The timeouts suggest that the shared upstream's queue outgrows the request timeout
of 1.75 s, but refusing more did not end them.

Alternating closed loops of one account on those cores gave 273,000, 205,000 and 269,000 payments/s before fair shares, and 327,000, 199,000 and 243,000 with them, which does not rank them either.

## Wrong guesses

- A refusal ended only once the connection's output was idle. With queued replies that was rare under load, and 20% of the capacity was served on the busy machine. It is 69% with "not blocked".
- The window took a standing queue for the commit latency after that had fallen from 70 to 2 ms. It now drops to its minimum every 5 s.
- A finite burst of 1,000 pipelines made the few steady connections of the same account late, and those were refused. Most late requests must now have later input behind them.
- A window that shrinks for a slow disk would throttle a load below capacity. It applies only to a class that has had 4 MiB in progress.

## Limits

- A later request [can overtake a refused one](write-contract.md#order-after-a-refusal).
- A bulk load and an overloaded service also look alike. One connection is taken for the first, and several for the second.
- Reads of old payments were measured with their files in memory. The turns at the disk have only a simulated test.
