# Where the time goes

## The question

The production run was 14 to 18% late, and nobody had traced a late payment. One machine cannot run it: four shards with go-redis need about 40 cores, and loopback has neither a tunnel nor hosts that
withhold single processors. The question for 19 machines: in which phase does a payment spend its time, and in which does a late one?

A second question for the same layout: does it help to [move primaries by the time that hosts withhold](stolen-time.md)?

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

## Table 2: after the changes

The changes are [stolen time](stolen-time.md), [Reno on short links](congestion-control.md) and a descriptor table that [grows in advance](stall-run.md#a-winner-that-fails-too).
The builds with and without them took turns on 19 other machines, for 60 s each with three failures and a switchover. Every check passed, and no payment failed.

| | with | without | with | without | with | without |
|---|---|---|---|---|---|---|
| Late (%) | 5.2 | 12.1 | 9.5 | 3.3 | 22.0 | 37.6 |
| The echo's (%) | 2.6 | 1.0 | 0.7 | 0.8 | 2.9 | 3.9 |
| Withheld from the third best voter's machine (%) | 9 | 11 | 19 | 13 | 24 | 26 |
| From the worst application machine (%) | 35 | 38 | 34 | 20 | 54 | 62 |
| Write gap at a failure, median / worst (ms) | 39 / 58 | 52 / 185 | 44 / 95 | 69 / 148 | 67 / 376 | 58 / 163 |
| Median time of a handover (ms) | 19 | 42 | 21 | 49 | 28 | 60 |

**The hosts decide the late fraction, and these runs do not rank the builds.** Only the handovers are clearly shorter. That is why each change was measured on half of the shards, beside the other half.

The phases below are of the middle run with the changes. Its limit is 11.8 ms: an echo to the best machine (4.7), one to the third best (5.7), and a sync (1.4, if both fsyncs count). Its median of 21 ms is within twice that.
Beside it is a run on quiet voters' hosts, which withheld 1 to 3%. It was 2.2% late, 85% of that on one starved application machine, and its median was 12 ms against a limit of 8.1.

| phase (ms) | median | 90% | 99% | max | slowest in % of the late | quiet: median | 99% | slowest in % of the late |
|---|---|---|---|---|---|---|---|---|
| Generator: schedule to send | 0.29 | 2.0 | 22 | 523 | 7.2 | 0.28 | 11 | **20.2** |
| go-redis, its pool, and the gateway's read | 0.14 | 3.0 | 49 | 612 | **24.1** | 0.12 | 12 | **17.8** |
| Gateway's queue | 0.54 | 1.4 | 8.4 | 46 | 2.3 | 0.51 | 4.7 | 3.2 |
| Attempts before a failover | 0 | 0 | 0 | 139 | 1.5 | 0 | 0 | 3.2 |
| Link to the primary, read and parse | 3.1 | 9.1 | 27 | 89 | **18.9** | 1.83 | 15 | 11.9 |
| Executor's queue and execution | 0.29 | 1.4 | 6.7 | 39 | 1.4 | 0.19 | 2.1 | 0.5 |
| Wait for the frame | 1.5 | 3.0 | 5.1 | 19 | 0 | 1.44 | 3.6 | 0 |
| Ship and link to the voter | 3.4 | 7.7 | 16 | 67 | 6.5 | 1.71 | 6.5 | 2.9 |
| Wait for the sync | 0.07 | 1.0 | 4.7 | 15 | 0 | 0.06 | 0.5 | 0 |
| Write and first fsync | 0.85 | 2.3 | 5.0 | 14 | 0.1 | 0.52 | 1.7 | 0 |
| Second fsync | 0.63 | 1.9 | 4.3 | 12 | 0 | 0.44 | 1.3 | 0 |
| Acknowledgement and link | 3.0 | 6.7 | 13 | 49 | 3.6 | 1.65 | 5.4 | 0.6 |
| Commit and release | 0.12 | 0.81 | 4.5 | 44 | 0.2 | 0.09 | 1.6 | 0 |
| Reply and link | 2.4 | 8.3 | 26 | 105 | **28.3** | 1.57 | 17 | **28.8** |
| Gateway's reply | 0.40 | 1.9 | 11 | 60 | 2.8 | 0.33 | 6.3 | 4.3 |
| Gateway to the application | 0.18 | 1.7 | 14 | 243 | 3.1 | 0.14 | 6.9 | 6.5 |
| Total | 21.0 | 49 | 146 | 1,152 | | 12.0 | 82 | |

| in the middle run (ms) | median | 90% | 99% |
|---|---|---|---|
| First; second; third acknowledgement | 6.5; 9.0; 13.5 | 13; 17; 30 | 23; 30; 60 |
| Last acknowledgement, with the failed voters' | 25 | 7,120 | 14,244 |
| 14 failovers: suspicion; election; first commit | 18; 8.0; 10.8 | 31; 16; 28 | |

| machines (% of their time) | computing | kernel and interrupts | idle for the disk | idle | withheld |
|---|---|---|---|---|---|
| Voters | 11 to 21 | 20 to 26 | 4 to 6 | 27 to 48 | 10 to 23 |
| Applications | 12 to 18 | 18 to 23 | 0 | 32 to 58 | 8 to 34 |

The last ones were last because of a slower application machine: the phases on it or on its link were the slowest of 87% of the late payments, and replication of 10%.

## Table 3: the fleet

The questions: do 64 shards at 40,000 payments/s stay on time through re-parents and the loss of a zone, and do all 1,856 nodes come through that loss? The first needs about 900 cores, so one group of four shards rehearsed both.

Both ran once at full size, on f7d37ae8 and 131 machines with 940 cores. [performance.md](../docs/performance.md#fleet) has the results. The loaded run lasted 60 s, and lost a zone at 21 s.
It was **8.0% late, and the echo between the same machines 6.1%.** Its median of 11.5 ms is 2.5 times the idle tunnel's limit of 4.6.

| phase (ms) | median | 90% | 99% | max | slowest in % of the late |
|---|---|---|---|---|---|
| Generator: schedule to send | 0.36 | 1.1 | 421 | 16,496 | 15.9 |
| Go client's queue | 0.04 | 0.20 | 70 | 17,914 | 2.8 |
| Earlier attempts | 0 | 0 | 0 | 16,262 | 5.5 |
| Link to the primary, read and parse | 1.70 | 7.0 | 710 | 9,720 | **34.9** |
| Executor's queue and execution | 0.14 | 0.58 | 5.0 | 99 | 1.0 |
| Wait for the frame | 1.51 | 2.9 | 4.1 | 55 | 0.1 |
| Ship and link to the voter | 1.91 | 5.4 | 56 | 936 | **21.3** |
| Wait for the sync | 0.06 | 0.19 | 6.8 | 159 | 1.2 |
| Write and first fsync | 0.49 | 1.5 | 8.4 | 141 | 0.8 |
| Second fsync | 0.37 | 1.1 | 5.0 | 140 | 0.3 |
| Acknowledgement and link | 1.61 | 4.0 | 12 | 229 | 1.6 |
| Commit and release | 0.07 | 0.36 | 2.4 | 56 | 0.1 |
| Reply and link | 1.51 | 5.6 | 66 | 12,361 | 12.0 |
| Reply to the application | 0.07 | 0.29 | 50 | 15,066 | 2.3 |
| Total | 11.5 | 32 | 2,910 | 24,522 | |

| (ms) | median | 90% | last |
|---|---|---|---|
| First; second; third; last acknowledgement | 3.7; 5.0; 7.2; 15 | 7.4; 13; 25; 115 | 564; 2,967; 10,370; 10,184 |
| Write gap of the 31 shards that lost their primary with the zone | 82 | 190 | 431 |
| 84 failovers: suspicion; election; first commit | 17; 7.6; 16 | 39; 18; 45 | 315; 148; 197 |

| (% of the time; each column by itself) | computing | kernel and interrupts | idle for the disk | idle | withheld | disk busy |
|---|---|---|---|---|---|---|
| 80 voters' machines: median; 90%; most | 13; 21; 26 | 20; 26; 30 | 4; 5; 6 | 47; 61; 67 | 11; 35; **67** | 50; 60; 72 |
| 16 generators | 20; 22; 26 | 20; 22; 24 | 0 | 45; 58; 59 | 10; 47; **58** | 0 |

Four of the 16 groups had 84% of the late payments. The best was 0.32% late, and the median one 1.4%.

| group's late payments; its echo's (%) | why it was last |
|---|---|
| 47; 48, and 17; 18 | The generator's machine or its tunnel stalled: its echoes to all five voters were as late. They left 2.6 million payments unsent. |
| 16; 5 | The generator's host withheld 58%. |
| 26; 12 | Two of the three voters outside the lost zone had hosts that withheld 42 and 67%. Commits fell to 84% of the load, and after waits of 1 s, 134,130 payments were refused as an overload. The error blames the account's share, although it was the only account. |

The longest gap at the zone's loss, in both runs, was on a shard whose voters suspected the primary 250 to 280 ms after those of its neighbours. That fits the timeout of 300 ms, which applies when no successor has been healthy for 2 s.
The nodes do not log their timeout, so it is inferred. A value between that and 50 ms was not tried.

### A catch-up that yields

In the rehearsals the p99 peaked for 3 s while the zone caught up, with eight streams of 33 MB/s from two machines. Loopback has no bandwidth to compete for, so two more groups compared a second design, and exchanged designs in each of six runs.
It slowed a catch-up to 1.25 times the write rate while commits took half as long again as usual. The commit "Slow a catch-up while it delays commits" has it, and the next reverts it.

| | fixed pace | yielding |
|---|---|---|
| Late payments after the zone's return (1,000) | 135, 228, 29, 894, 35, 16 | 25, 170, 118, 34, 437, 164 |
| Until the last voter is a member again (s) | 3.8, 4.5, 4.4, 4.4, 6.5, 4.5 | 4.9, 6.2, 4.9, 6.3, 9.0, 14.6 |

It showed no gain, and the shards depended on their starved voters for longer. The check of the run with 894,000 was cut off by the script's time limit.

## What stands in the way

| target | measured | the obstacle, and its measurement |
|---|---|---|
| Production run: 0.05% late, or half of the echo's | 2.2 to 22%, and 71% on the worst hosts. Echo: 0.2 to 2.9%, and 19%. [Later runs](#both-releases-on-the-same-machines) reached 0.084% | The application machines. go-redis with the generator needs 1.8 cores and the gateway 0.9, so a host that withheld 40 to 50% made 15 to 39% late. The three best machines of quiet runs were 0.08 to 0.53% late. |
| The same, at a failure | A gap of 35 to 37 ms on quiet hosts | The oldest payment has been on its way for about 8 ms. From the last heartbeat, 24 failovers took 16 ms to the suspicion and 24 to the first repeated payment, and answered it at 42.5: the backlog's first frames take 14 ms to commit through the tunnel. That is a few milliseconds too late. |
| Fleet run: 0.05%; 100 ms | 8.0%; 431 ms at the zone's loss | While a zone is down, a commit needs all three other voters, and a tenth of the machines lose over a third of their time. No placement hides that. More voters would: seven, as three, two and two, still need all four that are left, but nine need five of six. |
| Stall run: 0.02% | 0.16% | [Two stalls in a row, and three at once](stall-run.md). Any majority has a floor of 0.007 to 0.015%. |
| Median 3 ms and p99 5 ms on one machine | Not changed | The wait for the frame is 1.5 ms and the second fsync 0.45, which also lengthens that wait. [More frames cost cores, and one fsync weakens a promise](frame-cost.md). They made no payment late, so I left them. |
| Five voters on 1.7 cores | Not changed | [No part of the profile is large](frame-cost.md). One thread for each node saturates a primary. |
| A winner that fails too: 70 ms | Not measured again on an idle machine | Two failovers in a row take 55 to 80 ms [in the stall run](stall-run.md). |

## After splits, accounts and fair shares

Did those features, the route subscriptions and the gateway's ticks cost the main job anything? 379ef473 and c09b8931 alternated on one 32-core machine, with the commands of [Failovers](../docs/performance.md#failovers) and of
[Latency and capacity](../docs/performance.md#latency-and-capacity), and `--check-interval 100` for the latter. The columns are in the order of the runs.

| | 379ef473 | c09b8931 | 379ef473 | c09b8931 | 379ef473 | c09b8931 |
|---|---|---|---|---|---|---|
| Time that the host withheld (processor seconds in about 90 s) | 33 | 669 | 5 | 1 | 1 | 1 |
| Churn through a gateway: late (%) | 0.75 | 22.0 | 0 | 0 | 0 | 0 |
| Its worst gap at a failure (ms) | 40 | 315 | 31 | 36 | 31 | 34 |
| Its median (ms) | 7.8 | 25.7 | 8.3 | 8.5 | 7.5 | 8.2 |
| Pipelined capacity (1,000/s) | 437 | 230 | 435 | 398 | 456 | 430 |
| Median; p99 at 40,000/s (ms) | 6.1; 17.3 | 7.2; 15.4 | 4.8; 8.2 | 5.2; 9.5 | 4.8; 9.7 | 4.9; 9.5 |

In both quiet pairs the later commit had 6 to 8% less capacity, and a worst gap that was 3 to 5 ms longer. Two pairs do not prove that, and no cause was sought. The counting for `top`, the admission of each account and the check of a slot's owner are new on that path. The fall of the capacity [did not recur](executor-cache-misses.md#the-fall-did-not-recur) in four further pairs.

On earlier builds, runs with 19 and 44% withheld were about 7 and 91% late. Three runs of 0.4.0 between them, with 8, 17 and 41% withheld, were about 6, 34 and 72% late.

## Both releases on the same machines

The question for 19 machines: is 0.5.0 less late than 0.4.0 in the production run, when both take turns on the same machines, and does it meet the target on the quietest machines that can be had?

It was asked three times, with [the run's commands](../docs/performance.md#production-run). The last set repeats it for later changes to the elections. Both releases ran their own gateway, under the same generator, and only 0.5.0 was traced.

| set | build of 0.5.0 | how its 14 machines of 8 cores were chosen |
|---|---|---|
| 1 | e13cca2d | The quietest of 28, in two local loads of 20 to 25 s. From its second run to its last, a saturated cluster of mine with 164 cores ran too, and may have shared their hosts. |
| 2 | A development build, before the timeout of 50 ms beside unhealthy successors | The quietest of 66, over four runs of [the growth](growth-to-256-shards.md) and a local load. |
| 3 | 8a6719b1 | The quietest of 26, in one local load of 25 s, in which the hosts withheld 1 to 61%. |

Every run is listed, in order. Every check passed, and no payment got an error. In the last, a starved generator left 13,717 unsent.

| set | release | seed | late (%) | echo (%) | most withheld from a voter; an application (%) | late on the median application machine (%) | median; p99 there (ms) | gap at a failure: median / worst (ms) | unplanned changes of primary |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 14 | 2.3 | 0.75 | 41; 15 | 2.3 | 20.7; 58 | 68 / 79 | 7 |
| 1 | 0.4.0 | 14 | 13.0 | 3.1 | 11; 62 | 2.2 | 10.6; 67 | 79 / 80 | 1 |
| 1 | 0.5.0 | 15 | 22.9 | 5.9 | 34; 65 | 1.6 | 12.6; 89 | 48 / 74 | 7 |
| 1 | 0.4.0 | 15 | 21.5 | 2.6 | 28; 64 | 3.4 | 16.8; 114 | 84 / 121 | 7 |
| 1 | 0.5.0 | 16 | 16.5 | 5.7 | 22; 64 | 0.80 | 13.4; 47 | 48 / 83 | 4 |
| 1 | 0.4.0 | 16 | 24.4 | 3.4 | 35; 64 | 15.2 | 21.6; 170 | 72 / 185 | 1 |
| 2 | 0.4.0 | 14 | 0.49 | 0.050 | 13; 8 | 0.53 | 8.6; 40 | 71 / 73 | 2 |
| 2 | 0.5.0 | 14 | 0.68 | 0.026 | 11; 40 | 0.020 | 8.4; 22 | 30 / 39 | 5 |
| 2 | 0.4.0 | 15 | 0.50 | 0.022 | 27; 10 | 0.32 | 8.3; 31 | 66 / 145 | 0 |
| 2 | 0.5.0 | 15 | 0.46 | 0.001 | 33; 5 | 0.55 | 9.0; 41 | 43 / 52 | 5 |
| 2 | 0.4.0 | 16 | 0.51 | 0.012 | 22; 15 | 0.16 | 9.1; 20 | 66 / 68 | 1 |
| 2 | 0.5.0 | 16 | 0.084 | 0.000 | 22; 8 | 0.10 | 9.4; 27 | 35 / 41 | 8 |
| 3 | 0.5.0 | 14 | 6.7 | 0.97 | 10; 52 | 0.14 | 11.9; 29 | 38 / 63 | 4 |
| 3 | 0.4.0 | 14 | 9.4 | 1.9 | 17; 54 | 0.86 | 13.0; 48 | 72 / 129 | 1 |
| 3 | 0.5.0 | 15 | 1.2 | 0.36 | 17; 25 | 0.27 | 11.9; 36 | 37 / 102 | 5 |
| 3 | 0.4.0 | 15 | 5.5 | 0.75 | 28; 21 | 4.9 | 15.7; 176 | 89 / 169 | 8 |
| 3 | 0.5.0 | 16 | 19.2 | 7.8 | 63; 19 | 18.9 | 20.1; 1,026 | 89 / 650 | 20 |
| 3 | 0.4.0 | 16 | 20.1 | 5.4 | 40; 64 | 11.8 | 20.8; 314 | 92 / 1,053 | 8 |

A shard's gap counts if its primary changed at a failure, even if that primary was on another machine. That lowers some medians.

**No run met the target.** 0.5.0 was less late in seven pairs of nine, with a median of 2.3% against 9.4%, but the withheld time differs as much within a pair. Its gaps at failures were shorter in all nine, and about half as long in set 2.
It has more unplanned elections. A survey predicts little beyond the next minutes: one machine went from 4 to 9% withheld to over 60%.

In set 2 the echo was on time, so those runs show what remains:

- Seed 14: seven application machines were 0 to 0.025% late, within the target. The eighth lost 40% of its time, and had 98% of the late payments.
- Seed 15: one voter's host withheld 33%. Most late payments came while another voter was paused, and an election followed its failover.
- Seed 16: 70% came at one kill, which hit a machine with three primaries. The gaps were 38 to 41 ms, and a payment needs 9 more.

### Table 4: the best run of set 2

It was 0.084% late, which is 20 samples. Its limit is 4.2 ms: an echo to the best machine (1.6), one to the third best (2.1), and one fsync (0.45). The median is 2.2 times that. Beside it is the run with seed 15, which has 112 late samples.

| phase (ms) | median | 90% | 99% | max | slowest in % of the late | the same with seed 15 |
|---|---|---|---|---|---|---|
| Generator: schedule to send | 0.20 | 0.34 | 0.8 | 7 | 0 | 0 |
| go-redis, its pool, and the gateway's read | 0.60 | 0.96 | 1.6 | 15 | 0 | 7 |
| Gateway's queue | 0.08 | 0.20 | 0.8 | 9 | 0 | 0 |
| Attempts before a failover, and untraced last ones | 0 | 0 | 0 | 46 | 15 | **20** |
| Link to the primary, read and parse | 1.11 | 2.8 | 6.8 | 36 | **35** | **47** |
| Executor's queue and execution | 0.11 | 0.41 | 1.9 | 20 | 0 | 5 |
| Wait for the frame | 1.48 | 2.8 | 3.7 | 13 | 0 | 0 |
| Ship and link to the voter | 1.31 | 2.8 | 6.6 | 29 | **30** | 11 |
| Wait for the sync | 0.05 | 0.12 | 1.1 | 15 | 5 | 3 |
| Write and first fsync | 0.45 | 0.93 | 2.4 | 9 | 0 | 0 |
| Second fsync | 0.36 | 0.76 | 2.0 | 9 | 0 | 0 |
| Acknowledgement and link | 1.24 | 2.7 | 6.1 | 19 | 0 | 6 |
| Commit and release | 0.07 | 0.32 | 2.0 | 19 | 0 | 1 |
| Reply and link | 1.01 | 1.9 | 4.0 | 27 | 10 | 1 |
| Gateway's reply | 0.36 | 0.58 | 1.0 | 20 | 5 | 0 |
| Gateway to the application | 0.09 | 0.28 | 0.9 | 8 | 0 | 0 |
| Total | 9.45 | 14.9 | 26 | 73 | | |

| (ms) | median | 90% |
|---|---|---|
| First; second; third acknowledgement | 2.9; 3.7; 5.6 | 4.9; 6.7; 14 |
| 8 failovers: suspicion; election; first commit | 16.7; 4.2; 8.2 | 17.2; 5.5; 12.2 |
| 10 handovers: election; first commit | 5.5; 5.0 | 8.0; 8.8 |

The voters' machines used 24 to 50% of their processors. The four crossings of the tunnel are half of the median, and the slowest phase of three quarters of the late payments.
