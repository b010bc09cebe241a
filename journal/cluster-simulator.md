# Simulating several shards

**Problem.** The simulator ran one shard, and its clients proposed frames directly. A payment between shards depends on the executor, the commands, a dispatcher
and two failovers at once, none of which it ran. [docs/cluster-simulator.md](../docs/cluster-simulator.md) describes the result.

Only the chosen option of each table was built.

## Time

| option | verdict |
|---|---|
| Pass a clock to `executor`, `command` and `shardclock` | About a dozen calls of `time.Now`, one of them for each submitted group, and every later feature would have to remember it. |
| Run `Executor.Run` on its goroutine in a `synctest` bubble | A pause or a crash could not stop it between two steps, and `select` chooses at random. |
| **A bubble whose clock the event queue advances, and `executor.Stepper`** | Chosen. `Run` became a loop around the stepper, and nothing else in the product changed. |

Advancing the bubble's clock for each event was the expected cost. In a profile of 60 seeds, `time.Sleep` and the runtime's timers took about a tenth. Most goes to the protocol's
heartbeats: a cluster runs about 25 simulated seconds on three shards, because each waits for the slowest, and takes about one core-second.

## Scripts

The faults and checks of a shard are sequential code that calls `runFor`. Rewriting them as state machines would have made a second copy. Each is instead a coroutine,
in which `runFor` sleeps, so a fault that is added for one shard also reaches clusters.

## Storage

The simulated storage was only a checkpoint. Its contents are now looked up by that checkpoint's chain hash, in copy-on-write trees. Snapshots, rollbacks and copied disks needed no change.
The price is that a replica whose engine applies a frame wrongly cannot be simulated.

## An oracle that reads no record

Decoding the product's entries and journals would repeat its mistakes, and break with each change of their format, of which there were several while this was written.
Each leg has a unique amount instead, and the checker reads only balances. The totals in the channels' heads are checked against that reading, not used for it.

Two wrong guesses were in the checker. It took a frame's commit time from the newest branch, and then from the oldest; the old voters and the recovered shard can each commit a frame first.
And the simulated operator gave up an audit at the first request that reached a replica, so four shards rarely finished one.

## What it found

| finding | first seen |
|---|---|
| A leg of a group that stays in its slot had the debit's token, so a read after `ok` missed the credit. | 13 of the first 22 seeds |
| `CROSSSLOT` at format version 4 was a definite error, yet a delayed attempt paid after the upgrade. | 4 of the first 22 |
| After a replay, a retry's credit token named the lost history. | 2 of 100 seeds with losses |
| A repair restored only those legs of a lost group that had reached another shard. | 4 of 100 |
| A forced failover to a deposed primary commits entries that never left it, under numbers that its successor had used. The channel stayed stopped for good. | 1 of 800; 11 of 150 once such a primary was made to survive |
| The same for a decline in that primary's last frames: after the repair the payment was made, and its retry still declined. | 7 of 300 |
| The same on the destination: it had decided an entry otherwise than the successor whose outcome the source had settled. | 6 of 300, five of them with old voters still running |

## What it missed

A model that tested real processes found that a group could be refunded while a repair paid one of its legs. The checks would have shown that, but no seed reached it:
it needs two shards to lose their last writes within the five commits of one request. `TestGroupLossSeeds` aims the losses at a burst of such requests, and failed on the old code in 2 of 100 seeds.

Writing it showed that most forced failovers of `TestLossSeeds` had been refused, since they came 1 s after the survivors' last commit. Waiting 2.5 s raised the lossy recoveries
of the new test from 48 to 160 in 100 seeds. A count of what the seeds reach should be read against what the script intends, not only against zero.

## New seeds

On commit 74bdc73d, 400 seeds of each of the three tests from 500000 on, none used in development, broke no check of payments. One of `TestGroupLossSeeds` ended with a channel that had diverged through a false confirmation.

Seed 500105 of `TestClusterSeeds` failed F4, a check of one shard, and is not fixed. Of three voters, one had the end of its log zeroed, and a second had forged frames and a forged seal in the same epoch.
Those frames seemed to cover what the first had lost, so the two elected without the third, which alone still held a committed frame.
