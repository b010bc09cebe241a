# Final declines, and tokens that name their history

## Declines

A delayed attempt could pay after its retry had been told `NOACCOUNT`. Every failure that depends on data is now a stored status.

- Format version 2 reads any status but `insufficient` as a success, so the new ones wait for activation. A code alone therefore cannot say that a decline is
  final, and `WRONGTYPE` has other causes too. Clients decide by a fixed suffix of the message.
- Discarding a transaction for another command's error recreates the same fault: once the cause is repaired, a delayed attempt commits. So one of its payments is stored as
  `aborted`. It is the last new one, because earlier legs may fund later ones, and a retry should reach the original error.
- The retry of a committed transaction can fail in another command, such as an `HINCRBY` that now overflows. A plain abort would report paid money as unpaid. It gets `code=EXECUTED`.

Some refusals have no place for a record: a payment key that holds another type, an id that is too far in the future, and a full disk. The Go client and the gateway report
those as uncertain if an earlier attempt is outstanding.

## Tokens

Every cluster started at epoch 15, so one cluster's token was valid in another.

| option | verdict |
|---|---|
| A fourth field with the cluster's id | Breaks parsers, and a restored copy may have the same id. |
| Add a hash of the id to the token's epoch | Stored tokens must stay valid, so the old ones would still match. |
| Make existing shards skip to a random epoch | A gap in epochs means a recovery, after which discarded frames are kept as possibly lost. |
| **Draw the first epoch of a new shard, and of each recovery, from 2^34** | Chosen. It adds 4 bytes to a payment record. Two clusters from before still share epochs. |

Origins had been ordered by epoch. With random epochs, a stale voter of a cluster that was wiped and created again would have replaced the new origin half of the time.
They are now ordered by generation.
