# Failover timeouts that follow the successors' health

## Problem

A reviewer, which is a model, traced the late payments of 0.4.0 to two timeouts. The 50 ms for a contended primary was nearly always on, since a healthy primary's threads wait a quarter as long as they run.
A candidate had 60 ms and a new primary 300 ms. The reviewer also found that 12 ms wins when one machine stalls, and loses when all are starved.

## Design

- The timeout is 15 ms. It rises to 25 ms for each unit of wait over running time, up to 50, by the lesser of the primary's ratio and the second best follower's.
- A candidate and a new primary inherit the last primary's timeout, doubled for each failed election.
- A voter that was stalled reads its messages for 6 ms before it runs.

The reviewer proposed a cap of 30 ms. It stays 50, because fault tests on shared cores have stalls of 28 to 61 ms. So a failure among starved voters still makes payments late:
with a ratio of 2.8 on every voter, the gap was 67 ms and 1.5% were late.

## Measurements

Five voters with TLS on 9 cores, the generator on 3, tmpfs, 1 ms links, 200,000 accounts and 40,000 payments/s, in runs of only 10 to 18 s that alternated with 0.4.0. No request failed, and every check passed.
Eight other workloads shared the machine, at load averages of 10 to 230. Except in the starved runs, both builds had a raised scheduler weight; without it every run was a starved one.

| run | 0.4.0 | this design |
|---|---|---|
| 7 pauses of the primary: median gap; worst (ms) | 58, 58, 56; 60, 61, 60 | 23, 22, 22; **48**, 26, 23 |
| the same, late (%) | 0.86, 0.86, 0.41 | **0.064**, 0, 0 |
| stall run, late (%), load average 14 to 60 | 2.23, 1.37, 1.39 | 0, 0, 0 |
| one stalled voter at a time, late (%), load average about 200 | 1.01, 0.76, 1.21 | 0, 0, **0.021** |
| 14 busy loops on the voters' cores, no fault: late; elections | 0; 0 in all three | 0; 0 in all three |
| cores of five voters with emulation, in the pause runs | 2.77, 2.92, 2.97 | 3.18, 3.12, 2.98 |

The two runs with late payments had load averages of 229 and 189. I did not trace them. The extra cores are probably the ticks and heartbeats, every 3.75 ms in place of 10.

| change by itself | without | with |
|---|---|---|
| Contention by the successors, at 20 ms (one run): median gap | 58 ms | 27 ms |
| 15 ms in place of 20 | 27 ms | 22 ms |
| The inherited timeout, with the winner stopped at its first commit: worst gap; longest wait | 336; 348 ms (one run) | 48 and 57; 54 and 61 ms |
| No campaign on old pre-votes: late in the stall run | 0.46, 0.009, 0.38% | 0, 0, 0 |

The last row is not a fair comparison: the first three runs had a load average of 150 to 210. The cause was traced in one of them, and the simulator reproduces it.

## Wrong guesses

- A voter that had the winner's announcement, but not yet its stream, still waited 300 ms, and the next election needed it. Announcements now state the timeout.
- I expected the stall run's late payments to come from overlapping stalls alone. A voter that was stopped during an election ran on the pre-votes in its socket, and could not follow the winner for 200 ms.
