# Why ok still takes three commits

The target for a payment to another shard is 2.2 times the median of one within a shard. Since [ok stays ok](bugs/ok-then-pending.md), its reply waits for three commits. **The target is missed: 3.2 to 3.9.** The author was a model.

Four shards of three voters ran on 7 cores of a busy machine, with TLS, 1 ms between zones, and 1,900 payments/s each without fees. The runs of 6 s alternated.

| median (ms) | within a shard | to another shard |
|---|---|---|
| Before [the work on channels](many-channels.md) | 3.7, 4.1, 3.4 | 16.6, 15.9, 14.5 |
| After it | 3.3, 3.4, 3.7 | 12.0, 10.8, 14.7 |

A traced run had a median of 15.7 ms. No phase after the debit's commit waits for a tick or for an earlier settlement any more.

| phase | median (ms) |
|---|---|
| From the debit's commit to its delivery | 0.02 |
| Both links | 2.3 |
| The credit: queue and execution; commit, with the wait for its frame | 0.3; 3.2 |
| The settlement: queue and execution; commit | 0.3; 3.2 |

## Options

An `ok` must outlast the source's primary. So either the source's voters have the outcome before the reply, or the next primary must not say `pending` without asking the destination. None of these was built.

| option | verdict |
|---|---|
| Reply at the receipt. A new primary refuses to show an unsettled payment until its channel has a receipt. | Safe, and two commits. But after a failover, each retry, `HGET` and condition of a payment to a shard that is down gets an error where the manual promises `pending`. Reads of committed state, exports and a split's child would all need the rule, and a format version. |
| Commit the settlement beside the credit, on the destination's word | The credit may not commit, so the next primary must ask the destination, as above. |
| Send the receipt to all the source's voters, without their disks | It needs their acknowledgements, which are most of a commit, and a power loss breaks the promise. |
| Deliver before the debit has committed | The credit must wait for that commit all the same, or money appears. |
| Seal a frame at once for a delivery or a settlement | [Tried earlier](channels.md#latency), without a gain. With 63 channels every frame has some. |

The first would remove 3.5 ms. By the runs above that leaves 2.2 to 3.0 times the median within a shard, and release 0.5.0, with two commits, had 2.4. So it would trade the availability of reads for a target that it would still mostly miss.
