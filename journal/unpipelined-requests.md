# Thousands of connections with one payment each

## Problem

A primary on 8 cores handled over 500,000 pipelined payments a second, but 149,000 to 188,000 from 4,000 unpipelined
connections of `cascade bench`. The target is 300,000, or 26 µs of processor time for each. **It is not met.**

All figures are from one idle virtual machine with 32 AMD EPYC cores, five voters, loopback and no TLS, in three alternating runs of 3 to 10 s.

## Floor

A request needs one `read`, one `write`, a share of an `epoll_wait`, and no wake-up. A C program that does only that, on 8 threads,
takes 9.9 to 10.9 µs. A pipelined payment takes 9.5 µs. The floor is therefore 20 µs, or 400,000 a second. It is optimistic: that program
replies at once from the processor that read, whereas a reply after a commit finds the socket in no cache.

The first release made two `read` calls, one of which finds nothing, and woke two goroutines. Its profile at 188,000 a second:

| Stage | µs |
|---|---|
| `write`, about half of it the receiver's TCP input, which loopback charges to the sender | 11.7 |
| The rest of the writer goroutine | 1.1 |
| Two `read` calls | 3.5 |
| Parse, prefetch and submit | 7.6 |
| Go's scheduler and poller | 2.5 |
| Executor, of which completing replies 1.6 | 4.4 |
| Replication, storage and the collector | 3.8 |

## The load generator is part of the result

`cascade bench` needs 10 cores at this rate, so the changes were measured with a small epoll client that checks each reply's type only.
With 10 threads that client is mostly asleep, and each reply has to wake it. The same release gave 177,000 to 195,000 a second with 10
client threads, and 203,000 to 250,000 with 4. Compare figures only within one table.

## Changes

Thousands of payments a second. A dash is a run that lost its primary, which that client cannot follow ([client-isolation.md](client-isolation.md)).

| With 10 client threads | Runs | Gain by itself | Kept |
|---|---|---|---|
| Before | 196, 190, 195 | | |
| Replies completed and written in batches, with no writer goroutine | 204, 193, 205 | 2 to 5% | yes |
| and no shared memory counter for a lone payment | 197, -, 211 | see below | |
| and the executor loading 128 groups' cache lines together | 191, -, 197 | a loss of 3 to 7% | no |

| With 4 client threads | Runs | Gain by itself | Kept |
|---|---|---|---|
| First release | 203, 230, 250 | | |
| Batches, on a bounded number of workers | 233, 245, 249 | within the release's range | yes |
| and no shared memory counter for a lone payment | 238, 252, 252 | 1 to 3% | yes |
| and waiting for the poller in place of the empty `read` | 230, 244, 252 | none | no |

With `cascade bench capacity --connections 4000 --batch-size 1 --pipeline-depth 1`, which checks the payments, the final code sustains
174,000 to 182,000 a second for 20 s. That is within the first release's range.

Three guesses were wrong. The executor looked like the limit at 4.4 µs, but relieving it moved little, because all 8 cores were
busy. The empty `read` costs nothing measurable, since it follows a full one on the same socket. And overlapping cache misses, which
gained 44% for pipelines, only added a pass.

## What is left

System calls are 47% of the profile, and the rest is flat: no Go function has more than 2.5%. The largest are first accesses to a connection's
socket, stack and buffers, which suggests cache misses, since each request moves between three processors. The machine has no counters to
confirm that. Closing the gap to the floor probably needs one event loop for each processor that both reads and writes its own connections. That
was not built: TLS, reads from the disk and blocking commands would each need a way off the loop.

A worker that blocks on a client that does not read is replaced after 2 ms, and its batch's other replies get goroutines. A
non-blocking write would avoid that delay, but `crypto/tls` cannot resume one.

## The closed loop's own cost

`cascade bench` started a goroutine for each request from one dispatching goroutine, and all requests locked one context's channel. Each worker now
loops by itself with its own context. On a busy host that gave 78,000, 158,000 and 182,000 a second, alternating with the first release's 78,000, 108,000 and 135,000.
It was not measured apart from the server's changes, and is no higher than the earlier figures from a quiet host. A third of the generator's time is system calls.
Most of the rest is valkey-go, which passes each request through three goroutines.

[event-loop.md](event-loop.md) continues this.
