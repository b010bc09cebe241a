# Bounding the memory of clients

## Problem

A node has up to 20,000 connections. Each may send a request of 8 MiB, pipeline without limit, or ask for large replies and never
read them. A limit per connection does not help: 10,000 times any useful limit is more than the machine has. The size of a reply
is also unknown until it is computed, and the one goroutine that computes most of them must never wait for a client.

## Options

The alternatives were rejected on paper. Only the chosen design was built.

| Option | Why not |
|---|---|
| A fixed number of requests in flight per connection | go-redis and redis-py write a whole pipeline before they read, and would deadlock on a long one. 1,000 reads of 8 MiB are still 8 GiB. |
| Disconnect the largest client at the limit, as Valkey does | It also disconnects a healthy client that pipelines large reads, which back-pressure would have served. |
| One weighted semaphore | Unfinished requests can hold all of it, each waiting for the memory that it needs to finish. |
| Suspend a connection inside the executor when its replies grow | Every later group of that connection has to be taken back and resubmitted in order. It was the most complex part of the first sketch. |
| Charge the bytes that a command reads | `ZCOUNT` and `ZRANK` read much and reply with one integer. |

## Chosen

One counter, with two thresholds (`internal/base/memorybudget`; the behaviour is in `docs/serving.md`).

- **The prefetch predicts the reply.** A connection reads a request's values anyway, so it reserves their size there, where it can
  wait. The executor meets an unforeseen size only for a value that is still in the overlay, and has the upper half of the budget
  for that. Beyond it the request is rolled back and gets `OOM`.
- **Completed replies leave their group.** They are copied to a chunk list, so a client that does not read yet holds 5 bytes per
  `+OK` and not 700 bytes of request.
- **One connection at a time may overdraw** to finish its request. That breaks the semaphore's deadlock at a cost of one request.
- **Eviction needs both pressure and a stalled client.** Time that the server makes a client wait does not count against it.
- **Waiters poll,** from 1 to 64 ms. A broadcast on release would wake thousands of goroutines during an overload.

## What went wrong

- The first version could still deadlock. The connection with the overdraft finished its `SET`, then waited for memory to prefetch
  the old value, while the other unfinished requests kept up the pressure. `TestConcurrentLargeRequestsAllFinish` found it. Memory
  that is already allocated is now recorded and never refused, and a write goes ahead without its prefetch.
- A request was charged for its bytes only. An `MGET` of 65,536 short keys held several times that in prefetch entries.

## Cost

A group touches the shared counter a few times, because a reservation grows in doubling steps. With 10,000 unpipelined connections
the primary's heap in use was 360 MB with garbage, of which 150 MB were the 16 KiB read buffers, and the stacks took 24 MB.

The budget counts contents, not capacity or garbage. A read's first value is in memory before it is charged, which the limit of 128
concurrent storage readers bounds.
