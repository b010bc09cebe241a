# Where the time goes

## The question

The production run was 14 to 18% late, and nobody had traced a late payment. One machine cannot run it: four shards with go-redis need about 40 cores, and loopback has neither a tunnel nor hosts that
withhold single processors. The question for 19 machines: in which phase does a payment spend its time, and in which does a late one?

A second question for the same layout: does it help to move primaries by the time that hosts withhold?

## Method

Every process records when each 397th sequence passes its points, and `bench/phases` joins the records by shard and sequence ([commands](../bench/README.md#where-the-time-goes)).
The path goes through the voter whose acknowledgement completed the quorum.

| option | verdict |
|---|---|
| A histogram for each phase in each process | It cannot say which phase made a given payment late. |
| Timestamps in replies and acknowledgements | It changes both protocols, and stock clients would see them. |
| A file of sampled sequences in each process | Chosen. No message changes, and a killed process leaves its records. |

The machines' clocks differed by up to 100 ms. Each round trip is exact, and its split into two directions assumes that the fastest packets of each 5 s took equally long.
A link's time includes the wait for the receiving thread, and in a voter its previous fsync. A late fraction below 0.01% is only a few samples.

## Table 1: the production run at a68cdafa

Four shards at 40,000 payments/s on 19 machines, with 8 failures and 4 switchovers. It ran for 240 s and not 600, because the disks have 24 GiB. The hosts were far busier than in any earlier run:
they withheld over half of the time of two voters' machines. The run's final check was cut off by the script's time limit. The shorter runs on the same machines passed theirs.

| | measured | limit | how the limit is counted |
|---|---|---|---|
| Payments done in 240 s | 97.8% | 100% | The schedule is open, so the limit is the offered rate. 0.2% timed out, and one generator left 1.8% unsent. |
| Median, with the faults | 1,480 ms | 20 ms | A plain echo to the best machine (5.0 ms), one to the third best (14.9), and one fsync (0.4). |
| Median, 24 s without faults, on quieter hosts | 16 ms | 4.6 ms | Two round trips of the idle tunnel (2 ms each), one fsync, and 0.2 ms of computing. |
| Late, with the faults | **71%** | about 19% | The echo to the third best machine was 10% late. In the 30% of the time with a machine down, a commit mostly needs the fourth best, whose echo was 39% late. |

**Phases of a payment** (ms). The last two columns are of the run without faults, which was 14% late.

| phase | median | 90% | 99% | max | slowest phase in % of the late | median without faults | slowest in % of its late |
|---|---|---|---|---|---|---|---|
| Generator: schedule to send | 686 | 8,699 | 40,057 | 42,176 | **71.0** | 0.43 | 10.2 |
| go-redis, its pool, and the gateway's read | 373 | 929 | 2,200 | 11,436 | **20.0** | 0.49 | **46.6** |
| Gateway's queue | 0.65 | 2.4 | 10 | 715 | 0.1 | 0.63 | 2.8 |
| Attempts before a failover | 0 | 0 | 16 | 1,451 | 0.4 | 0 | 0 |
| Link to the primary, read and parse | 3.5 | 13 | 65 | 358 | 1.0 | 2.18 | 9.1 |
| Executor's queue and execution | 0.28 | 1.6 | 11 | 109 | 0 | 0.17 | 0 |
| Wait for the frame | 1.6 | 3.0 | 5.6 | 74 | 0 | 1.51 | 0 |
| Ship and link to the voter | 12.5 | 53 | 123 | 1,486 | 3.8 | 1.71 | 0 |
| Wait for the sync | 0.38 | 14 | 43 | 196 | 0.5 | 0.06 | 0 |
| Write and first fsync | 2.8 | 17 | 42 | 163 | 0.4 | 0.60 | 0 |
| Second fsync | 0.89 | 7.5 | 25 | 110 | 0.1 | 0.46 | 0 |
| Acknowledgement and link | 5.8 | 20 | 54 | 179 | 0.9 | 1.30 | 0 |
| Commit and release | 0.12 | 0.74 | 6.6 | 255 | 0 | 0.07 | 0 |
| Reply and link | 3.4 | 11 | 30 | 295 | 1.3 | 2.59 | **23.3** |
| Gateway's reply | 1.1 | 4.6 | 15 | 82 | 0.2 | 0.55 | 2.4 |
| Gateway to the application | 1.2 | 8.7 | 32 | 544 | 0.2 | 0.34 | 5.6 |
| Total | 1,484 | 9,529 | 40,860 | 43,019 | | 16.2 | |

The first two phases are a consequence. The pools of an application machine have 2,000 connections, so they carry 20,000 payments/s only while a payment takes under 100 ms. Beyond that the backlog grows for as long as a fault lasts.

**When the machines finish a frame**, from its seal (ms). A commit needs the second.

| acknowledgement | median | 90% | 99% | median without faults | 99% without faults |
|---|---|---|---|---|---|
| First | 9.9 | 47 | 105 | 3.2 | 7.2 |
| Second, which is half of the voters | 40 | 212 | 3,368 | 4.6 | 17 |
| Third | 328 | 4,246 | 10,548 | 9.1 | 32 |
| Last | 2,001 | 10,555 | 17,646 | 23 | 281 |

The first three columns include the frames that a returning voter fetches later.

**Changes of primary** (ms), by the winner's clock. About a quarter of the 131 followed a planned event.

| phase | 58 failovers: median | 90% | max | 73 handovers: median | 90% | max |
|---|---|---|---|---|---|---|
| Last heartbeat to a quorum's suspicion | 32 | 195 | 9,878 | | | |
| Election | 30 | 209 | 515 | 26 | 62 | 805 |
| First commit | 80 | 565 | 5,740 | 43 | 248 | 1,395 |
| Total | 197 | 1,305 | 10,013 | 84 | 296 | 1,458 |

**What the machines did**, in percent of their processors' time. The kernel's time is mostly sending and the disk's requests. The tunnel's processes took 0.6 to 0.8 core of a voter's machine, and are part of the first two columns.

| machine | computing | kernel and interrupts | idle for the disk | idle | **withheld by the host** | a thread waited for a processor | disk busy | echo: median (ms); late (%) |
|---|---|---|---|---|---|---|---|---|
| Voters 4 | 19 | 19 | 3 | 57 | 1 | 17 | 32 | 5.0; 1.5 |
| Voters 3 | 16 | 22 | 4 | 36 | 21 | 25 | 52 | 8.5; 2.2 |
| Voters 2 | 13 | 18 | 3 | 33 | 32 | 31 | 52 | 15; 10 |
| Voters 1 | 11 | 17 | 3 | 16 | **53** | 44 | 65 | 50; 39 |
| Voters 5 | 9 | 15 | 3 | 10 | **63** | 46 | 67 | 48; 40 |
| Applications, median of 8 | 13 | 15 | 0 | 55 | 14 | 20 | 0 | |
| The worst of those | 10 | 14 | 0 | 34 | **41** | 28 | 0 | |

On an application machine the generator with go-redis took 1.3 to 1.9 cores, and the gateway 0.7 to 1.1.

**Why the last were last.** No machine was busy: none used 40% of its processors. They waited, for their hosts.

1. **A slower machine.** A host that is busy delays each wake-up of a processor by milliseconds. The ratio of withheld to used time predicts a voter's delay well, and changes within seconds.
2. **A fault beside slow machines.** A shard hides two slow voters. When one of the other three fails, every commit needs a slow one, which is by then seconds behind. Over four fifths of the late payments were in periods that began at a fault.
3. **The role in the wrong place.** 77 primaries handed over as slow, often from the best machine to a starved one that had answered one ping quickly. Nothing moved a primary off a starved machine before it was late.
4. **Waiting for a slow parent.** One returning voter needed 40 s to catch up, with fsyncs of 2 ms, and the shard lacked a good member for that long. Its parent was not recorded.
5. **A starved application machine.** Without faults, 99% of the late payments were on the four application machines that lost 35 to 55% of their time. No server can hide that.

The waits of Cascade's own design, for the gateway's batch, the frame and the second fsync, are 2.6 ms of the median, and made no payment late.

## Guesses that the same machines refuted

| guess | result, in single runs of 24 or 48 s without faults |
|---|---|
| One thread for each process wakes fewer processors, and so waits less for the host. | 52% late, against 14%. A primary's one thread saturates: reading requests took 62 ms at the 90th percentile. |
| Two threads | 1.8% late, but the application machines lost half as much time as in the other run. The gateway took 0.80 core in place of 0.92. |
| BBR, the machines' default, throttles a stream to a starved voter. | With CUBIC, acknowledgements at equal withheld time were as slow: 18 against 18 ms at the median, and 51 against 50 at the 90th percentile. |

## The fleet's questions

Do 64 shards at 40,000 payments/s stay on time through re-parents and the loss of a zone, and do all 1,856 nodes come through that loss? The first needs about 900 cores. One group of four shards rehearses both runs first.

The rehearsals' late payments peaked while the zone caught up. Does a catch-up that yields to commits remove that peak? Loopback has no bandwidth to compete for, so two groups compare both designs in turn.
