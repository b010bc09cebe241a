# Channels whose ends have settled different entries

**Problem.** `cascade reconcile --repair` said `diverged` for ever if the destination had other entries than the source had settled under the same numbers. The channel stayed stopped, and only a restore of both shards helped.
The simulator reached that in two ways, each after a change that only shifted its timing. The author was a model. Options without a test were not built.

1. **One forced failover of each shard** (seed 77 of `TestLegRetrySeeds`). A deposed primary of the destination decided entries that never left it. The source lost those entries, and settled others with the successor. The destination's failover then kept the deposed primary's log.
2. **A second forced failover** (seeds 12 and 16 of `TestSplitPaymentSeeds`), to a log that the first had abandoned. Its entries return, while the other shard has lost them and gone on.

**Wrong guess.** I took the second for the only way, and first built only its refusal. The first way then failed in the run that was to check that refusal. No refusal can see it, since no survivor knows that the log is a deposed one.

| option | verdict |
|---|---|
| Cut the abandoned log where the first failover did | Storage has applied the later frames, and write sets have no old values. It would work only until the next flush. |
| Refuse every return to an abandoned log | That log may be the last copy of the shard. With one shard, or peers that have lost nothing, the repair completes all its payments anyway. |
| Keep both ends' payments, and give the destination's new numbers | The source would have to debit by key beside settled entries, since a retry may be in both histories. Its records may have expired or been deleted. |
| Unsettle the source's entries | Its payers have final answers, and its refunds and released groups would have to be undone. |
| **The destination reverses its entries, and replays the source's** | A payment that only the destination had then has lost both halves, as a forced failover allows, and its retry executes. |

[The first repair](channels.md) had rejected reversals because they take money from payees who were told of it. That choice stands wherever the source's entries are unsettled. Here one side's answer must fall, and only this side holds money without a debit.

## How it works

The audit finds the first difference by reading single entries of both journals, in doubling steps from the newest, since old ones expire. The destination repeats that search itself, and trusts no caller.
It removes whole journal batches: a record for a part of one would show its credits in the feed again. So it may reverse a few entries that both ends share, which the replay then credits again.
It first reads those from the source's journal, and refuses the rewind if they have expired ([a review's find](bugs/rewind-reverses-credits-that-cannot-be-replayed.md)).
Each call names the position that it starts from, so a late one changes nothing after the replay. Records are immutable, so a count of rewinds is in the keys of later batches, which needs format version 6.

## What it does not repair

- Entries whose payee a split has moved, and takeovers. Their outcomes are shared with another shard or channel.
- Any entries of a destination that has had a fork imposed. Its heirs keep copies of the end, and continue them by number. My first version allowed that, and an heir then skipped a replayed credit without an error (`TestSourceOfImposedForkReversesNothing`).
- Equal entries with different outcomes that both histories have settled.

A second forced failover can cause each, so it is refused while another shard has had a recovery, unless the operator passes `--allow-unshared`. That also asks for consent before acknowledged credits are reversed.
A failover that replaces one without an origin is exempt, since that has committed nothing. Otherwise the refusal ignores when that recovery was, and whether the log really has discarded writes: no survivor knows where the first failover cut it.
