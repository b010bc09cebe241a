# The production run

## The problem

7024824 was 0.04 to 0.15% late with the Go client, on one shard with idle machines. Users run stock clients and put several shards on a machine, and nothing measured that.
[docs/performance.md](../docs/performance.md) has the final figures.

## The design of the run

| question | chosen | rejected |
|---|---|---|
| Application machines | Two for each shard. | One. go-redis took 2.5 to 2.9 of its 8 cores and the gateway 2.1 to 2.4, so a gap of 30 ms left a backlog for seconds. The echo, which runs in the same process, was up to 22% late, which showed that the generator was the cause. |
| Shards of a gateway | One, so that each generator owns a ledger and a plan. | All four, as a real application has. Its batches would be a quarter as large, so the run flatters the gateway. Not built. |
| Disks | Real. A power loss keeps unsynced writes, which the churn run and the independent check drop. | Emulated: 0.14 core more for each voter. |
| The cause of a late payment | By time: a fault's start, its duration, the 10 s after it, or an unplanned election. | Tracing each payment. Not built, so "after a switchover" often means only that nothing else was known. |

Each machine chooses a fault's target by asking who leads. If an election falls between two machines' questions, both fail, or neither. That happened at least once.

## Steps

Each row is one run of 150 to 200 s, on other machines than the last unless stated. They show the order of magnitude, not a change's own gain.

| build | late | cores of a primary; a voter | what it showed |
|---|---|---|---|
| 7024824, one application machine a shard | 19.8% | 1.21; 0.51 | Hosts withheld 1 to 34% of the voters' time. |
| ac28709: streaming gateway, new liveness policy | 13.0% | 1.27; 0.59 | The application machines were saturated. |
| b347fdf, the same voters, two application machines a shard | 1.74% | 1.17; 0.57 | 40 needless elections, with a median gap of 43 ms. |
| feef958: direct sends, separate heartbeats | 4.1% | 1.22; 0.58 | Seven generators were 0.8 to 2.0% late, and one 22%. |
| 07e7c43: paced gateway writes, frames and catch-up, batched applies | 0.33% | 1.05; 0.50 | |
| 7024824 on the same machines | 7.2% | 1.34; 0.52 | |

Runs of 30 s without faults at feef958 compared two settings. Their late fractions were dominated by one starved application machine.

| setting | needless elections | cores of a primary; a voter |
|---|---|---|
| defaults | 5 | 1.32; 0.59 |
| `frame_interval: 3ms` | 2 | 1.10; 0.57 |
| `GOMAXPROCS=2` | 5 | 1.13; 0.60 |

## Three groups of machines

Three groups of machines ran these in turn, within 50 minutes. Each cell is the late fraction in percent.

| build, duration | group 1 | group 2 | group 3 |
|---|---|---|---|
| 7024824, 480 s | 10.0 | at least 4.1 | 5.8 |
| 7ff40df, 480 s | 1.34 | 0.61 | 1.36 |
| 5ba6e32, 480 s | 5.96 | 0.26 | 6.09 |
| 5ba6e32, 100 s | 4.0, from six of eight generators | 2.46 | 0.86 |
| 7024824, 100 s | 8.2, from three | 6.28 | 4.62 |

The third row is much worse than the second in two groups, and better in one. The hosts withheld more time by then: up to 20%, against 12%, and up to 28% in the short runs.
The builds differ by two fixes, db57fba and 5bdaf81. A short run of 7ff40df was meant to rule those out, but missed its start time, so a regression is not excluded.

In the gap of 9 s, a voter had restarted 6 s before a zone was lost. It was not yet back in the ack set, so two of four members were gone. The slower catch-up of this
release widens that window.

## After tracing those runs

The logs explained the outliers without either of the two commits:

| symptom | cause | fix |
|---|---|---|
| Gaps of 3.5 and 2.1 s | A voter that was 82,000 or 181,000 transactions behind was elected, since it alone had not stalled lately. | 484876f |
| The gap of 9 s | Removing zone c's voter had left two zones of two. | 6e93161 |
| 15 snapshots, and lags of minutes | A relay's stream from a starved parent never regained its rate ([relay-lag.md](relay-lag.md)). | cdbd02c |

One run of b6ff181 was then 0.48% late, without an error or a snapshot. Its longest gap was 193 ms, and its largest reader lag 4.5 s. Its hosts withheld at most 4% of the voters' and
applications' time, so it does not show what the fixes gain on starved machines. The machine budget allowed no second run, and none of 7024824 beside it. One of 1,454 re-parents was superseded by a later change.

The same clients and faults on one idle machine, with one shard, two gateways and data on tmpfs, had no late payment in three runs of 80 s at f8614b5. Failures stopped writes for 25 to 30 ms,
and switchovers for 6 to 8. The rest of the distance to the target therefore comes with shared machines and real links. One suspect was not measured: a new primary's connections start with TCP's initial window.

## Why the target is missed

A payment's median is 8 to 20 ms there, and a failover's gap 40 to 60 ms, so nearly every change of primary makes some payments late. A run has far more needless
elections than faults. A node's profile is flat: system calls 30%, the scheduler 12%, applying 9%, flushing 7%. Tasks on a voter's machine waited for a processor a quarter of the time.
The plain echo between the same machines was itself later than the target allows.

## Wrong guesses and lost runs

- Fewer goroutine hand-offs were expected to halve a voter's cores. On shared machines they gained nothing measurable: the fsync and the packets of each frame remain.
- The short run's 0.33% did not hold over 480 s.
- Relays that lagged by 10 to 80 s looked like a regression. 7024824 lagged by 7 to 72 s on the same machines. Some streams lag by over a second even without re-parents,
  and each move of a relay starts its window anew. The cause was [another one](relay-lag.md).
- The comparison ran 14 groups with 1,000 cores at once, which probably added to the hosts' load. One group had to be dropped, so the gray run has two runs.
- The time allowed for 7024824's final checks was too short. Its second production run wrote no report, and six of its eight runs on 29 nodes were not fully checked. Nor were the two runs of 100 s in group 1.
- The cold hour gave a node with a budget of 1,344 MiB a machine with 1,650. The cache now uses the budget that filters leave, so the node reached 1,450 MiB, and the machines thrashed.

## Release 0.5.0

[where-the-time-goes.md](where-the-time-goes.md) continues this with traces.

One machine could not answer two questions, so they went to 19 separate machines.

1. The timeout of 15 ms made no payment late on loopback. Does it help or harm where packets cross a tunnel and hosts withhold time? Four shards with go-redis need about 40 cores, which one machine lacks.
2. On one machine the voters of the cold run share a disk. How many payments are late when each has its own disk and its own page cache?

Three runs of 240 s with seed 14 followed each other on the same machines. Every check passed, and no payment got an error. In 0.4.0's run one starved generator left 23,419 unsent. **The target is missed, and the runs do not separate the releases.**

| | 0.5.0, before its rule of 5 ms for a handover | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Late (%); the echo's | 14.2; 1.6 | 23.4; 7.4 | 18.2; 3.9 |
| Time withheld from the voters' machines (%) | 7 to 43 | 1 to 19 | 7 to 25 |
| From the application machines (%) | 4 to 45 | 6 to 66 | 3 to 64 |
| Late on the three application machines with least withheld (%) | 5.6, 5.2, 3.9 | 3.6, 0.57, 1.0 | 0.78, 1.1, 1.9 |
| Their echoes (%) | 0.44, 0.45, 0.45 | 1.6, 0.71, 0.81 | 0.12, 0.13, 0.16 |
| Unplanned changes of primary on each shard | 9 to 15 | 1 to 3 | 3 to 9 |
| Write gap at a failure, median / worst (ms) | 59 / 219 | 71 / 94 | 42 / 83 |

- The application machines decide the total. Where a host withheld over 40%, 28 to 91% were late, and the echo in the same process 4 to 36%.
- On the best machines a payment's median was 11 ms, and an echo's 2.5. A payment crosses the tunnel four times where the echo does twice, and waits for a frame and for the second fastest voter's disk.
- The timeout of 15 ms probably explains the last run's shorter gaps, and its three times as many unplanned elections. On two shards those took 16 to 108 ms. Relative to its echo, 0.4.0 did better, but one voter's machine caused most of that echo's late answers, and a shard can hide one voter.
- In the first run most late payments of a well-served generator came while one machine was down. Each commit then needs a starved voter, which no choice of primary avoids.
- The longest waits of such a generator in the last run, 405 ms, were under a primary whose host withheld 25% of the time. It stayed for 14 s. In the first run, slow primaries reported almost no short stalls, probably because a host withholds
  single processors, and a timer runs on any of eight. A measure of the clients' wait in the primary's sockets would see that, but cannot tell it from a burst. Not built.
