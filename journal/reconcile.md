# Reconciling payments between shards

## Problem

A trial of release 0.4.0 by a model in the role of a user lost a region under an application's own saga. It left 168 credits without a debit and 190 debits without a credit. The two kinds nearly
cancelled, so the clearing accounts showed about 10 payments' worth. Under load those accounts were non-zero in 20 of 20 samples, so money in transit could not be told from lost money.

## Options

| option | why not, or what it costs |
|---|---|
| Sum all balances at a cut | It scans 2 TB for each shard, opening balances are not payments, and opposite errors cancel. |
| Join the change feeds by payment key | It reads every payment, and the log's retention decides whether the evidence still exists. |
| Compare only the totals of both ends | Under load they never match, and they cancel too. |
| **Continue the end that is behind with the other's journal, and compare hashes** | Three reads for each channel, and the entries of a few milliseconds. |

Only the last was built. With three shards on three busy cores it took 0.4 s under load, and with two idle ones 72 ms. It has not run on 64 shards, where it makes about 16,000 requests.

## Decisions

- **Three reads, not two.** The source settles and sends while the destination is read. A lost credit shows only against an earlier read of the source, and a lost debit only against a later one.
  A cut of all shards at once is not needed, because every debit is in exactly one channel.
- **The operation stores ranges, not payments.** Seconds of lag are 100,000 half payments, and an operation is one value in the store. The journal keeps them after the repair, so the command pages through the range afterwards.
  The range is stored before the first repair, which would otherwise remove the only evidence if the controller died.
- **A replay repeats the recorded outcome.** A payment that was refunded stays rejected even if its payee exists by now, and a credit opens an account that was lost with it.
- **A restored debit ignores the floor.** The payee may have spent the credit. The alternative, taking the credit back, would contradict an `ok`. The command names the overdrafts.
- **Repairs are merged into batches of 64 KiB.** The journal has one batch for each delivery, about one a millisecond, so repairing them one by one would take a commit for each millisecond of lag.
- **Diverged ends were at first reported and not repaired.** Neither end is a prefix of the other, so any automatic choice contradicts replies of one side. [Now the source's count](diverged-channels.md).

## Tests

The audit is checked for every combination of positions up to seven entries. Two tests on real processes lose one shard's writes, and both shards'. They compare the listed
half payments with their own record, and repair under load, after a cancellation, and twice at once while all controllers are killed. Both passed at their first run.
