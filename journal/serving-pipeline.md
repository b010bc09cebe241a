# The primary's serving pipeline

## Problem

Payments conflict: the destination is Zipf-distributed, and clearing accounts are in almost every batch. They need one order, and
every reply must wait for a commit or a confirmation (C5). Plain Pebble reads gave under 10,000 payments/s on one goroutine, so the
goroutine that decides the order cannot also read storage.

## Design

Connections parse and prefetch in parallel. One goroutine executes on an overlay of the unapplied writes. The unit of every hand-off
is a group: the requests of one read from a socket, at most 128. A prefetched value carries the applied sequence from before the
read, and is valid if that is at least the overlay's floor and the key is not in the overlay.

Rejected on paper, and not built:

| Option | Why not |
|---|---|
| Locks per key, execution on the connections' goroutines | The hottest accounts serialize it anyway, and their cache lines would move between cores on every payment. |
| One overlay map, with eviction per key | It costs a second lookup and a delete for each write. Two layers that take turns are dropped with one `clear`. |
| An undo log for failed requests | It costs a lookup per write on the fast path. Writes go to the frame first and to the overlay on commit, and are indexed early only if the command reads after writing. |
| Every read on committed state, off the executor | A read after a write on one connection would wait for a commit, so a multiplexing client would get one round trip per alternation. |
| Every read on the executor | A range of 100,000 elements would stop payments. |
| Holding requests in the connections during a failover | The executor has to hold and re-execute its own queue anyway. |

So point reads go through the executor. A range read runs on committed state on the connection's goroutine, and only its
confirmation goes through the executor. In the middle of a pipeline it is tried first, and goes to the executor if it is short.

## Roofline

The serial part bounds throughput. From a profile of a primary on 8 cores at 389,000 payments/s, before the changes below, with
the data on tmpfs so that the disk is not the limit (us of processor time per payment):

| Stage | us | Parallel? |
|---|---|---|
| Read the socket and parse RESP | 1.0 | yes |
| Look up and validate the command | 0.6 | yes |
| Prefetch three keys | 1.6 | yes |
| **Execute** | **2.7** | **no** |
| Send to four voters | 0.9 | per voter |
| Write the log | 0.3 | no |
| Apply | 1.1 | no |
| Flush storage | 0.7 | in the background |
| Write replies | 0.2 | yes |
| Scheduler, collector, link emulation | 1.0 | |
| Total | 10.1 | |

Eight cores allow 790,000/s at that cost, but the executor allowed only 370,000 to 390,000/s. The machine has no cycle counters, so
all figures are times. A payment is 235 bytes in a frame, so one real disk of 220 MB/s that also takes storage's copy is full at
less than 470,000/s.

## Changes

`go test -run - -bench Serve/payment/pipelined ./internal/server` has no replication and no storage, so it shows the executor's
limit. Three alternating runs on 8 pinned cores of a shared machine, in ns per payment:

| Version | Runs | Gain by itself |
|---|---|---|
| Go maps for the overlay | 2,820, 2,341, 2,600 | |
| A flat hash table without pointers | 2,473, 2,232, 2,318 | 11% |
| and loading a group's cache lines before executing it | 1,466, 1,270, 1,295 | 44% |
| and loading the hash table's slots too | 1,309, 1,356, 1,226 | within the noise |

The wrong guess was the hash table. The profile charged 40% of the executor's time to map lookups, but much of that was the first
access to a key that another core had written. A payment touches about a dozen such lines, one after another. A loop that only loads
them lets the misses overlap. It uses plain loads, and needs no assembly. The measured loop also loaded the payment's encoded
terms, which are private to package `command`; the committed one does not.

On a whole cluster of five voters, on an idle machine with the primary on 8 cores and the data on tmpfs, in thousands of payments a
second. The variants alternate. The host was busy during the third round, and the 402 was the machine's first run at capacity.

| Version | Runs | Primary cores |
|---|---|---|
| Final | 402, 546, 406, 547 | 5.0 |
| Without loading the cache lines | 490, 456, 257, 518 | 4.6 |
| With each payment prefetched at once, not per group | 540, 570, 371, 585 | 5.3 |

Loading the cache lines gains 6 to 20% there in the two clean rounds. Prefetching per group was a second wrong guess: the engine's
own benchmark reads three keys in 0.96 us in place of 1.75 us that way, but the whole primary used the same 9.2 us per payment and
was 4 to 6% slower.

It stays because of reads from the disk: one connection used to wait for them
one at a time. After one slow payment, up to 16 workers share the rest. With a simulated 1 ms per read, 100 payments take under
25 ms in place of 300 ms (`TestSlowReadsOverlap`). This was not measured on a real disk.

Prefetching the elements of `ZADD` and `IDEMPOTENT`, on a whole cluster limited to 8 cores, raised them from 37, 47 and 42 thousand
a second to 45, 50 and 45, and from 52, 68 and 65 to 60, 70 and 76.

Executing a payment allocates nothing (`TestPaymentAllocatesNothing`). The serving path as a whole allocates about 10 bytes per
payment. The frame is the only real allocation.

## Bugs that the tests found

The tests script commits, confirmations and applies on a simulated clock, so they can assert that a reply has *not* been sent.

- A replica read waited for its connection's held write, and then read as a replica although the node had meanwhile been promoted
  and had acknowledged that write. It returned the old value.
- `SCAN` in `MULTI` could miss the transaction's preceding write. A Go map had hidden this, probably by visiting keys that
  are added during an iteration. The flat table exposed it.

Eight mutants of the gating and overlay conditions were tried. Six failed tests at once. One is equivalent. The last, which
dropped a layer before storage had applied it, survived until the randomized test let storage lag further.

Two cases were settled in the design. A write command that wrote nothing is `UNCERTAIN` if a later frame was proposed, because its
retry could otherwise take effect after a later write of its own pipeline. And the executor keeps the last report of an epoch, since
a switchover commits and deposes in two steps that it may see as one.

## A failover under load that was not overload

Loading a million accounts caused a failover in four of six runs. The queues looked guilty, but an execution trace showed the whole
process stopped for 313 ms: storage populated a grown cache with one `madvise`, which held the address space's lock while the Go
runtime waited in `mmap`. Storage now populates 2 MiB at a time.

## Known limits

- A large value is copied on the executor's goroutine, so reads and writes of megabytes delay payments on the same primary.
- A 1 MB `SET` allocates about 6 MB on its way to the log.
- Range reads inside a transaction that writes run on the executor's goroutine, without a prefetch.
