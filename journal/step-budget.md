# Only the debit may be refused

## The problem

Testers, which are models, stopped a channel for good in three ways on a healthy cluster: with [payments to a large string](bugs/large-payee-stops-channel.md),
with [one large group](bugs/oversized-group-stops-settlement.md), and with [full disks](bugs/full-disks-deadlock-channels.md). Each time, work for a payment that
was already debited met a limit that is meant for new requests: 256 MiB of reads, a frame of 32 MiB, or the disk's reserve. The executor refused the call,
and the dispatcher repeated it unchanged. A channel is ordered, so everything behind it waited too.

The calls had bounds, but those counted the wrong things: entries and their encoded size, or the memos that some helpers added to a counter. None counted what a call had really read and written.

## The design

`newChannelCall` puts a meter before the reader, and takes the written size from the transaction itself. Each loop asks `startStep`, which always grants the first step, and no later one from 1 MiB on.
Reads before the first step do not count. Otherwise a chunk of over 1 MiB would allow one step for each time that it is read.

That bounds a call if each step is bounded. Two were not:

| step | bound |
|---|---|
| The release of a group writes its legs up to 16 times. | The debit refuses legs above 512 KiB. A stored group above that is refunded. |
| The refund or release of a group reads an account for each leg, and the role `read_write` can replace that account by a large value. | After 64 MiB the remaining amounts are blocked without a read. The ordinary retry then posts them. |

All bounds are multiples of one setting, so tests run the same code with a budget of 4 KiB.

## Options

| option | result |
|---|---|
| Lift the executor's limits for the node's own calls | 256 payments to 8 MB read 2 GB in one step of the executor, and a frame's limit cannot be lifted. Not built. |
| Halve a delivery that is refused | Each attempt still copies up to 256 MiB, and the refusals of a failover would shrink the window too. Not built. |
| End a delivery at the budget, and nothing else | The source took a short receipt for a failure, and backed off to two entries a second. It would also send 8,192 entries again for each decided one, whose payees the destination prefetches. A short receipt now counts as progress, and limits the entries in flight to twice those decided. The limit doubles with each complete receipt. |
| Write the legs once for each destination | There can be 16 destinations, so the bound stays. |
| Release an oversized group in several transactions | It needs a stored state between "held" and "released", which every repair and split would have to understand. Only release 0.5.0 can have stored such a group, and a refund is an outcome that its client must already expect. |
| Probe a channel whose deliveries a full disk refuses | It renews the agreement, so older payments expire. But with `uuidv7` ids a new primary does not know the key times after an unsettled entry, and expires nothing. The entries have to settle. |
| Let a full destination take deliveries, and nothing else | Other shards would fill its reserve. Its receipts therefore stop their debits. |

## The simulator

No seed had found these, because no seed came near a limit. `TestLimitSeeds` divides the limits by 512, and fills the disks with records that only expiry removes.
Four mutants must fail it. Three of them have the logic of release 0.5.0 for reads, groups and full disks. The last of those at first survived 280 seeds: it broke only a check of liveness, which the mutants' run ignores.
The check `expiry` now comes first. The size of a message is not scaled, and the simulator's exhausted disks end by themselves.

## What remains

An exhausted disk, with under 2% free, takes no credit and releases no group: a log that cannot sync answers no read either. Expiry goes on up to the oldest unsettled payment,
except in the `uuidv7` case above. There the operator has to add space.
