# Holds that end by a committed time

A model that tried the product as a new user built holds from transfers, as the manual then advised. It could capture 9,000 on a hold of 1,000, and nothing timed out unless its own job ran.
The requirements were: a hold ends exactly once, never early, at most 2 s late for every command on every replica, and a million that time out together delay no payment.

## When a hold times out

| Option | Verdict |
|---|---|
| A job on the primary releases each hold that is due | Not built. At the 190,000 writes of holds a second that were measured later, a million take 5 s of the whole executor. That breaks either the 2 s or the payments. |
| Each command compares the deadline with its node's clock | Not built. Readers have no shard clock, and a new primary's may be behind: a hold that one reply called expired could then be captured. |
| The primary commits the time, and a hold has ended once that *horizon* has reached its deadline | Chosen. One write ends any number of holds, at one point of the history. |

The cost is two small frames a second on every shard that has an account, even an idle one. The same element carries the time up to which statements are complete.
The executor writes it before the requests of a step, and no goroutine does. So the first request after a failover already sees it, and the simulator runs that code.

An account must still know what it has held. One element for each hold would make a million holds on one account a million reads, so holds are summed in buckets of 250 ms.
A debit sweeps buckets only if it would otherwise be declined. Each new hold sweeps four, and the committed time sweeps 512 of the accounts that have 32 or more.

With a million holds that time out at one moment, half of them on one account, and 64 clients paying from those accounts (one run, idle machine of 32 cores):

| | median | p99 | longest |
|---|---|---|---|
| The 3 s before | 5.2 ms | 7.4 ms | 9.2 ms |
| The 5 s after | 5.5 ms | 8.0 ms | 11.7 ms |

## Wrong guesses about the clock

1. Stamping with `Latest` and judging by `Earliest`, as payments expire, is never early, but can be very late. After all voters were stopped for a minute, a new hold of 1 s lasts a minute.
   A primary whose clock is a year ahead makes it last a year. `ComputeDeadline` therefore takes the earlier of two bounds, one for each kind of clock, that a majority supports.
2. That was not enough. A tester, also a model, split an idle shard, and a hold of 500 ms on the new one lasted 20 s. Its steady clocks start at its last record, which was behind the horizon that it had inherited.
   The simulator had not shown it, because its nodes start their steady clocks at the wall clock. The horizon now also advances by the primary's monotonic time, up to `Latest`. That needs no majority, and cannot be early.
3. A primary that had not read a majority's clocks since its start still took its deadlines from its wall clock. We had assumed that it reads them long before it is elected. But the interval between attempts doubled to 5 s, and each waited 2 s for a silent voter.
   With all voters down for 19 s, and one started 11 s before the others, a hold of 500 ms lasted 18.5 s in the one of three runs that elected that voter.
   A voter now asks every 100 ms until it has a majority, and does not wait for the rest. With the first change alone, the longest of 13 runs took 1.5 s, but only one is known to have elected that voter.
   That only shortened the window. A deadline from the horizon could be early, since the first readings can move that far ahead. So such a primary now places no hold: it answers `UNCERTAIN cause=clock` and stores nothing.
   A new shard would meet that refusal, so holds first wait for the readings, for 1 s in all. The price is that a primary which cannot reach a majority's admin ports after its start takes no holds.
   In 12 more runs, one of which elected that voter, no hold was refused, and the longest took 1.7 s.

Holds from before that outage had 2 s left, and ended 1.0 to 3.2 s after the first write. That is within the promise, which excludes the time without a primary.

## Choices

- **A hold is a payment record, and its end is a second record.** It then retries, declines and expires as a payment does. A mutable value would stay for ever after a timeout, which writes nothing.
  The price is that a hold must end within `payment_retention`.
- **A payee's refusal ends the hold.** On another shard the refusal comes after the debit has ended it, so the same shard does that too, also after a rollback in `ATOMIC`.
- **A channel's entry names the hold.** Otherwise a repair would restore a lost capture and leave its hold, to be captured again. It records the end even if the hold itself was lost, so that a retry of that `HOLD` reserves nothing.
- **`RELEASE` of an unknown hold stores nothing.** Making it final would use up the key, and that was the new user's complaint about the old recipe.

## What the simulator found

- Longer entries changed the seeds, and one showed an older bug: a group's `ok` had a token from before the credit of a leg that had been blocked.
- One of the first 660 seeds with accounts failed `exactly-once`. A forced failover had kept a deposed primary's credit, while its lost successor had refused the payment for a freeze.
  The repair takes such a credit back, and the oracle had looked before the repair. It now waits for the repair in that one case.
- Twelve mutants cover the rules. Random seeds needed 159 seeds for the primary's own clock, and two minutes for the restored capture, so those two have tests of their own.
