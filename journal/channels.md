# Payments between shards: one channel for each pair of shards

With 64 shards nearly every payment leaves its shard, and `TRANSFER` answered `CROSSSLOT`. The manual's recipe of two transfers through clearing accounts had 0.29 of the
capacity, took three round trips, and after a region's loss left half payments that nothing found. The targets were 0.6 of the capacity for each core, and at most 2.2 times the median latency.
**Both are missed: 0.52 and 2.4.** [The manual](../docs/payments-between-shards.md) has the resulting design. The author, the simulator's author and the tester were models.

## An outbox, and not two-phase commit

Two-phase commit locks both accounts for two commits, so a hot payee would get about 100 payments a second, and a failover of one shard would block accounts of another. It was not built.
With an outbox only the amount is in transit. A credit is an ordinary write in a batch, and the benchmarks' Zipf payees need nothing special.

## What a channel connects

| | state | capacity for each core |
|---|---|---|
| Pairs of shards | 2 x 63 heads on each of 64 shards | 15,500 to 20,700/s |
| Pairs of slots | up to 268 million pairs, with a hash tag for each customer | 5,600 to 5,900/s |

Both ran on two shards of a busy machine, three times each, with 200,000 tags a shard. The second is the commit "Measure the heads of a channel for each pair of slots". It only adds one
read and one write of the pair's head on each side, so it is a lower bound on the work, although it does not prefetch those reads. It never reached 40,000/s on both shards together, at which the first had cores to spare.
Nearly every payment is the first of its pair, so it leaves two heads for ever.

Its one advantage is that channels would move with their slots. [Payments across a split](payments-across-splits.md) do without that.

## Where the entries live

| design | bytes that a primary sends for a payment | capacity for each core, over that within a slot |
|---|---|---|
| Within a slot | 980 | 1 |
| An element for each entry, with its memo; a journal batch at the settlement | 3,400 | 0.29 |
| One record for each frame and channel, without memos; nothing at the settlement | 2,450 | 0.51 |

These are single runs of 6 s on four busy cores. On an idle 32-core machine, three alternating runs of the second design gave 19,100 to 22,700 payments/s for each core, against 33,200 to 41,500 within a slot.
Both kinds stopped at about 245 MB/s from each primary, so bytes seem to be the limit. The keys between shards are longer, because each has a customer's tag. At 40,000/s a shard, the five voters took 3.7 cores against 2.9.
The same change replaced a scan of all waiting clients at each receipt, which took 9% of the primary's time, and its gain was not measured alone.

The first design was chosen for being self-contained, on the wrong guess that a deleted element costs little. The second has three prices:
expiry waits for the oldest unsettled chunk, a restore that ends inside a frame must cut the chunks, and a reload reads each payment's record for its memo, so it runs off the executor.

Using the log itself as the outbox would cost no bytes. It was rejected because a voter that was rebuilt from a snapshot has no old log, and can become the primary.

What is left is the destination's journal, 230 bytes of which 100 are the memo, and keys that are written in full three times. Without the memo a restored record could not answer a retry with `duplicate`.
Sharing the hash tag between an entry's keys would save about 35 bytes, and was not tried.

On 64 shards of three voters, 16,000 payments between 128,000 tags were read back and all replicas agreed. A second such run outlasted its check's timeout, and `cascade reconcile` then accounted for every debit of all 4,032 channels.
Those 192 nodes shared 16 cores of a saturated machine, with medians of 0.4 to 3.7 s for either kind of payment, so they gave no ratios.

### The cost grows with the number of destinations

The question for separate machines: does a payment cost more if a shard pays many shards than if it pays one? The same cluster ran both, at 10,000 payments/s a shard: once as pairs of shards that pay only each other, and once with every shard paying all others.
Each machine had four nodes, of shards with three voters. Cores are those of a primary, and another voter took 0.27 to 0.36 in every case.

| | 16 shards: cores | median (ms) | 64 shards: cores | median (ms) |
|---|---|---|---|---|
| To another slot of the same shard | 0.53 | 5.4 | 0.63, 0.64 | 7.2, 12.8 |
| In pairs | 0.75, 0.76, 0.77 | 13.4, 12.7, 13.5 | 0.77 | 15.6 |
| To all others | 1.13, 1.13, 1.16 | 23.2, 26.2, 23.3 | not measured | |

**With 15 destinations a primary needs half as much again, and a payment takes 1.8 times as long.** A frame then has two entries for each channel, as it has with 63 destinations at 40,000/s. Each delivery is a message, a transaction and a receipt.
The tunnel between these machines makes packets dearer than a real network does, and one generator served all 16 shards where the pairs had eight processes. [The cost of many channels](many-channels.md) has what was done about it.

The runs on 64 shards needed 16 generators, and I lost those to all shards twice. First the generators' concurrent `verify` commands kept replacing each other's checksums. Then they started up to 46 s apart, and overlapped the next run.
In that run a primary took 0.95 core for 1,900 payments/s to all shards and 3,600 to one. I stopped the cluster with checks still running. Those that finished had passed.

## Latency

The median at 40,000/s a shard was 13.8 to 14.0 ms, against 5.7 to 6.0 ms within a slot. The client gets `ok` from the receipt, before the settlement, and up to 32 deliveries are in flight.
That leaves two commits with frames 2.3 times as large, each after a wait for its frame, and a round trip between the primaries.

The destination's wait for its frame, 1.5 ms on average, looked like the cheapest part to remove. The commit "Try sealing a frame with a delivery sooner" does that, and **it gains nothing**.
These are runs of 6 s at 40,000/s a shard on an otherwise idle 32-core machine, with the conditions of [the manual](../docs/performance.md#payments-between-shards).

| a frame with a delivery is sealed | median (ms) | cores of a primary; of a voter |
|---|---|---|
| Within a slot, for comparison | 6.1; 6.9 on a busy host | 1.11; 0.39 |
| After `frame_interval` | 15.1; 33.5 on a busy host | 1.69; 0.50 |
| After half of it | 17.0; 17.5 | 1.94; 0.59 |
| At once | 15.8; 17.2 | 1.84; 0.59 |

More frames cost more than they save. At capacity, single runs gave 461,000/s within a slot and 191,000/s between shards, which is 0.54 for each core. Both stopped at 226 to 239 MB/s from each primary, while it used 2.3 to 3 of its 5 cores.
The ten nodes share one disk, so that is the likely limit, and the steady run then uses 42% of it against 17%.

On tmpfs the capacities were 766,000/s and 381,000/s, in one run of 3 s each (`--data /dev/shm/D`, `--warmup 1s`). So the shared disk did limit both. It does not explain the ratio, though: the five voters of a shard took 9.3 and 9.0 cores, which is **0.51 for each core**.
A primary took 4.3 and 4.1 cores, and each other voter 1.25 in both. So a voter, which only stores and applies, also spends twice as much on such a payment, as its 575 bytes against 245 suggest.
Even if the primaries spent no more on it than within a slot, the ratio would be only 0.65. The target therefore needs fewer bytes, which is another format.

A primary's profile at capacity, without TLS, has no single cause: all commands take 14%, of which sending a payment is 7 and applying deliveries 3. The dispatcher takes 4%, reading requests 21%, and copying memory 10%.
A later one with TLS agrees: the executor takes 26%, allocation 6% and garbage collection 2%, and no place that allocates takes over 0.6%. Those were left alone.

## Forced failovers

The first design assumed that a forced failover only shortens one end of a channel. Every later fault came from that guess, or from groups. The simulator and the testers found them.

| what was found | why | now |
|---|---|---|
| A repair restored only the legs that had reached another shard. | Local legs left no trace elsewhere. | A promised credit carries all legs of its group. |
| One forced failover left a channel `diverged` for good, in 7 of 150 seeds. | It can also *add* writes: a deposed primary's last frames, whose entries have the numbers of its successor's. | A restore displaces them, and matches payments by key. |
| The same on the destination, in 6 of 300 seeds: credited and refunded. | Those frames had decided an entry the other way. | A replay overrules every outcome after the last that the source had settled. |
| A paid payment kept a final decline, in 7 of 300 seeds. | Those frames had declined it. | No decline is repeated while its channel is stopped, and a restore overrides it. |
| A recovered destination decided a late delivery differently from its lost history. | I had judged that too rare for more than detection. | A delivery names the destination's epoch that the source has settled. |
| A group was refunded, and then paid by the repair. | Only its release waited for stopped channels. | Its refund does too, and one restored credit decides for all legs. |
| After a repair of each end in turn, a retry got `CONFLICT`. | The replay had no memo, and the restore copied that. | The source's journal is read with the records' memos. |
| A retry got a credit token of the lost history. | The source learned of the replay only at its next probe. | A repair waits for that receipt. |

Reversing the destination's entries, instead of displacing the source's, would have needed no new numbers. But it takes money from payees who were told of it, and the second delivery could be rejected.

**Two false confirmations.** If the old voters of both shards keep running after a false `--confirm-stopped`, each new primary can talk to the other shard's old one. In seed 245 of `TestGroupLossSeeds`,
the new source refunded a group that the old destination had rejected, and the old source released it to the new destination. This journal had called that a limit, because each new primary saw only its own forced failover.
That was wrong: both recoveries pass through one store, so the later one can know of the earlier one. A primary now ignores a history that its routes show to be replaced, and everything while its routes lack its own recovery (X10).
One of the two exchanges can still happen, and is an ordinary loss. The simulator's exemptions for that seed and for diverged channels are gone. Each half of the rule has a mutant.

Letting the repair reverse the credit was the alternative. It would have kept the decline, but only after a payee had been shown money of a declined payment.

## Blocked amounts and expiry

A reviewer (a model) found that `ok` and a decline were given while the credit or refund was blocked, which the simulator's oracle excused. Such a payment is now `pending`, and receipts list the blocked entries.
A tester found that a released group's records could expire, because its credits' chunk had only the sequence of the release. Each group now has an element under the sequence of its debits.

The same tester found that a journal expired while its channel waited for a repair. Holding expiry only for a stopped channel would not do, because the other shard is usually down before that.
Ages now count from the last time at which all of a shard's channels agreed. That rule has moved into the dispatcher, and `TestRetentionLossSeeds` runs it. Its oracle notes when each shard last heard from a lost history.
In 13 of 100 seeds a journal still expired, rightly: with a retention of seconds, the lost writes spanned more than that.

A settled credit could be blocked again after a forced failover, while retries said `ok`. Receipts already listed it, but the source read that list only for entries that it was settling, and did not know a settled entry's group.
Receipts now name the group, and the source compares the whole list. A child gets the lists of its ancestors' channels too.

## Replies that do not depend on placement

A refused `ATOMIC` first reported whichever rejection arrived first, and left the other legs' keys usable only if all payees were local. A split would have changed its replies.
Now every debit is checked before any payee, a group waits for all answers and reports the first leg, and the local path stores the same outcomes as a refund.
For the same reason a low balance precedes a missing payee whenever the payee is in another slot.

## Smaller decisions

- **A promise stores nothing.** A reservation against overflow would need a release message, and state on the destination. A promised credit that does not fit is held and retried instead, as a refund has to be anyway.
- **Streams use the admin port.** The client port takes no certificates. Routes now carry each member's valid keys, since only a node's own shard knew them.
  This showed that nodes with TLS had refused the certificates of all other shards, even for route queries.
- **A channel's refusal does not stop its connection's later writes,** unlike a full disk's. Otherwise one stopped channel would restart a gateway's whole stream at each of its payments.
