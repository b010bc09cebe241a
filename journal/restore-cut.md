# A restore of all shards to one time

**Problem.** `restore --time` cut each shard by its own primary's clock, which could also step back at a failover. A destination whose clock was behind kept credits whose debits were left out.

Only the chosen option was built.

| option | verdict |
|---|---|
| Find the cut from the logs: move each shard back until every channel's ends agree | Needs no clock. But each host restores only its own nodes, and would have to read every shard's log back to each channel's last delivery, which for an idle channel has no bound. |
| A hybrid logical clock without a bound | One primary whose clock is briefly a year ahead stops the frame times of every shard for a year, and with them every restore to a time. |
| Raise `Interval.Latest` itself | That stamps records, so another shard's clock would delay expiry, and each shard would pass the lead on. |
| **A separate hybrid clock that ignores a lead of a minute or more, and a check of the channels' ends** | Chosen. It costs one reading of the clock for each frame, as before, and 8 bytes in each message. |

A message carries the sender's clock when it is sent, not when its command runs, because the frame is stamped later.
An effect is 1 ns later than its cause, not equal: `--gtid` can cut inside a frame, and the other shards then stop at that frame's time.

## Across a failover

The new primary reads its log's last frame when it starts the epoch. Observing each appended frame instead would cost every replica, and forget the time at a restart.
Configuration frames take the hybrid time too, since a restore stops at the first later frame of any kind.

A voter that wins an election straight after installing a snapshot has no last frame. The simulator reached that in 1 of 500 seeds, with frame times that stepped back by 0.8 s.
It matters only if the clocks differ by more than the age of the snapshot's last frame. Storing the time in `gtid.Checkpoint` would close it, and would change the formats of the log,
storage and snapshots. It is a stated condition instead, which the simulator excludes, and the check of the ends still finds its result.

## A restore without a target

It could stop every shard at the earliest end of any archive. One stalled archive would then silently discard the other shards' newer payments, so it keeps everything and warns.

## Evidence

Each of the four steps above has a mutant, which `TestClusterSeeds` catches within five seeds. `TestRestoreToOneInstantConservesMoneyBetweenShards` puts one shard of real processes 10 s ahead, and restores to a debit
whose credit is in transit. It fails when package `delivery` does not observe the messages' times.
