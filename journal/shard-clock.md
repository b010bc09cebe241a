# A time that irreversible steps can trust

## Problem

Expiry compared frame times with the primary's wall clock. Both builds below had `time.Now` patched (`go build -overlay`) to add an offset for each
process, on five voters with a retention of 90 days. Each row retries a payment that is seconds old.

| event | 7024824 | now |
|---|---|---|
| The primary is 100 days ahead for 7 s | `EXPIRED` | `duplicate`, and a warning in status |
| The primary is 100 days behind during the payment | `EXPIRED` | `duplicate` |
| All voters jump 100 days ahead; then all restart so | `EXPIRED` | `duplicate` |
| A new `IDEMPOTENT` request, after one from a fast client on a fast primary | `EXPIRED` | executes |

The second row was not in the original report. A slow clock is as harmful as a fast one, because it stamps new records as old.

## Options

Only the last was built.

| option | why not |
|---|---|
| The median of the voters' wall clocks | Clocks that share a time server jump together. |
| Replicated checkpoints of sequence and elapsed monotonic time, which expire after one retention | Never early. But existing records have no checkpoint, so an upgrade doubles their retention, and a new shard has no horizon for ids. |
| One replicated time, which advances at about the monotonic rate | An idle shard must keep writing, each failover loses time, and nothing protects a shard before activation. |
| **A slewed clock on each voter, saved locally, and what a majority has reached** | Needs no format change. It costs 20 requests and 5 small fsyncs for each shard in 5 s. |

The slew is a trade: at 10%, clocks that are all wrong for ten days expire records a day early, and a shard that was stopped for a day keeps records too long
for ten days. Nothing local tells a long stop from a jump. A silent voter counts as unknown, not as absent: with a median of the answers, one slow voter of
two that answer would drag the other's steady clock back for good.

## What is left

A steady clock that has no saved reading starts at the wall clock. A restore, or the first start of this build, on a majority of machines with wrong clocks is
therefore not protected. A fast primary still puts its time on payments and frames, which only delays their expiry.
