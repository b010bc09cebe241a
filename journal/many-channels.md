# The cost of many channels

With 64 shards at 40,000 payments/s, a primary has 63 channels each way with 500 payments/s each. A frame of 3 ms then has entries for 49 of them, and each of those cost a *round*:
a delivery, a transaction, a receipt and a settlement. That is 16,000 rounds a second each way, with two payments in each. The author was a model.

## How it was measured

`BenchmarkChannels` in `internal/serving/delivery` runs one primary with that traffic, and its peers in a second process. All have real executors, storage, TCP and TLS, and a commit is a timer of 2 ms.
It has no fee legs. Its payments within a shard take 13 to 15 µs, most of it the generator's. All runs had 7 cores of a machine with a load average of 35 to 570, so compare only within a table.

    go test ./internal/serving/delivery -run '^$' -bench Channels -benchtime 40000x -peer-count 15 -payment-rate 10000 -peer-interval 3500us

| 15 peers, each row with those above | processor µs a payment | median (ms) | allocations a payment |
|---|---|---|---|
| Before | 99, 106, 126 | 16.7, 15.5, 16.6 | 77-81 |
| The indexes of unsettled chunks in memory | 95, 95, 116 | 16.5, 16.0, 15.9 | 45-46 |
| Up to four settlements of a channel at once | 90, 92, 119 | 13.4, 13.0, 13.8 | 48-50 |
| Duplex streams, the compact encoding, and batches off the executor | 75, 90, 83 | 13.6, 12.5, 16.4 | 38-44 |

With 63 peers the two processes nearly fill the 7 cores. A starved run makes fewer frames and larger deliveries, so its cost looks lower than it is, and its median says more.
A peer has only one channel and so takes no turns. `-peer-interval` stands in for that: 3.5 ms in the first two rows, and 8 ms in the others.

| 63 peers, each row with those above | processor µs a payment | median (ms) |
|---|---|---|
| Before | 58, 44, 56 | 32, 79, 26 |
| The three changes above | 43, 47, 43 | 32, 18, 25 |
| Channels take turns | 45, 41, 41 | 17, 16, 15 |
| A channel's call does not wake the executor while a batch is open | 39, 39, 39 | 17, 15, 15 |
| The groups of those calls are reused | 41, 40, 39 | 22, 15, 19 |

A later series, on a busier machine, gave 51, 56 and 54 µs with medians of 83, 43 and 47 ms before, and 49, 46 and 49 µs with 18, 21 and 17 ms with all changes.
**So a payment to another shard still costs about three times one within its shard.** The profile is flat: the executor has 20%, reading from streams 9%, and writing to them 9%.

## What was changed, and why

- **Chunks in memory.** A settlement started two iterations over the overlay and Pebble, to find what the same process had written a few milliseconds before. That was 29% of the executor's time with 63 peers.
- **Overlapping settlements.** A receipt waited for the commit of the previous settlement, which is half a commit on average.
  The first version repeated an unfinished older settlement in place of a newer one, and a test of refunds caught it. Settlements may execute in any order, so only those of one history of the destination overlap.
- **One stream for both channels.** A commit releases the frame's deliveries and its receipts, so they share a write. Sending a receipt on the reverse channel's own connection would have been simpler, and was not built:
  each connection would then carry data one way, and TCP would acknowledge it in packets of their own. A new primary also finds its streams open, because its peers keep them to all voters.
- **Batches.** The executor only queues what a commit has completed. One goroutine then runs the dispatcher, and up to four write. Each stream had had a goroutine that woke for each message, and each call another.
  Turning tickets into replies moved there too. On two shards that lowered the executor's share of all processor time from 13.1 and 13.4% to 12.6, 12.3 and 11.9%.
- **Turns.** A frame allows 24 small deliveries, or a third of the waiting channels if that is more. By arithmetic, 63 channels then make 8,000 rounds a second, and an entry waits about 2.5 ms longer. Up to 24 channels never wait.
- **Slow receipts.** With three deliveries unanswered, a small one waits for a receipt, or a sixth of the time by which receipts are later than their best. Overload thus lowers the cost of a payment.
  A fixed limit on deliveries in flight would have added half a round trip on long links. The gain of this rule was counted in `TestSlowDestinationGetsFewerDeliveries`, and not timed.

## Wrong guesses, and what was left

- I expected the system calls and the decoding of CBOR to dominate. They were 15% and 5%, so a cheaper round could not be enough, and there had to be fewer.
- The first comparison showed no gain at all, because the peers had starved the machine and both builds batched by accident.
- Reusing groups gains nothing that the benchmark can show, and I dropped it. A profile of 64 shards on separate machines then had 1.2% of a primary in those allocations, so it came back.
- One transaction for all ready channels was not built. With the chunks in memory, all plain settlements are 6% of the executor, and a shared transaction would share its budget of steps among channels.
- A peer's election still makes an idle shard commit twice, for the peer's epoch in each end. Under load those writes ride on ordinary ones. The first is also the fence between two restores of one backup, so it stays.
- A payment between shards writes about 530 bytes of log against 217, without fee legs. A chunk for each frame and channel, and the destination's copy of the memo, are stored formats that repairs depend on. They were not changed.

On 64 shards of five voters on separate machines, a build with the first two tables' changes, except for reused groups, completed 21,000 payments/s a shard of the 40,000 offered, with fee legs and without a collapse.
The machines' processors were the limit, and streams and batches took 17% of a primary.

## A stalled shard, and a change of primary

Four shards of three voters shared the 7 cores, with TLS, 1,900 payments/s each and the mix of `cascade bench many-shards`. The new build has this release's other changes too.

| late payments that do not involve shard 3 | before | after |
|---|---|---|
| In a run of 7 s in which its primary is killed | 0.32, 0.60, 0.52% | 0, 0.01, 0.01% |
| In each whole second of a stall of 5 s | 0.1 to 14% | 0 to 0.05% |
| In the second in which it resumes | 52, 45% | 18, 34% |

No other shard had an election. **The resumption still delays others here.** Catching up triples the load on cores that all shards share, so these runs cannot tell how much of it separate machines would see.
