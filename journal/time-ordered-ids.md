# Time-ordered payment ids above storage

Safety rests on one rule: the transaction that drops the records before a time also makes every absent key before that time `EXPIRED`, whatever the setting.
[Clocks](shard-clock.md) only decide when that happens.

| choice | rejected alternative |
|---|---|
| The primary's setting selects the kind of each record | Treating every key that looks like a UUIDv7 as timed would drop accounts with such names, and payments from before the setting. |
| A new horizon waits in the executor until the backup has reached the sequence of its request, and each payment meanwhile lowers it to its own id | Counting from the time that the backup had reached, which was built first. The committed horizon trails that by up to 35 s, and by any amount when retention is first set, so a payment with an id in between was accepted, and removed before it was archived. A bound computed from storage would miss the payments in flight. |
| An id may be as old as the horizon | Refusing ids older than half the retention would guarantee each record a lifetime. But that refusal must be final under any clock and setting, and so needs a second replicated horizon. |
| After a return to `any`, the horizon advances until it has passed the remaining timed records | Stopping keeps them for ever. Continuing refuses old ids that `any` should accept. |

## The model

`TestNoPaymentExecutesTwice` steps the executor on real storage, beside a model that remembers every payment. It draws clocks, horizons, the setting, the format version,
delayed attempts, deletions, lagging storage, failovers that discard frames, restarts and restores, and compares every reply and the final balances. 10,000 histories pass.

- It found a fault in the existing expiry. A new primary reloads recent frames into its overlay, and so showed records that had expired. The first reaction was to allow both
  replies in the model, until a shorter history showed that no overlap explained it. The overlay now carries both horizons, and no longer has to be emptied before one advances.
- The digest of a deleted timed record can outlast the horizon in the overlay, so that `SET` of its key is refused for longer. That is allowed, and the model leaves it open.
- Of six deliberate faults, five failed within 35 histories. The sixth, an overlay that forgets its horizons, passed, because no history wrote enough to rotate the overlay. The model now trims it, and catches that too.
