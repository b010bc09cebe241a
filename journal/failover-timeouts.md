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

## A winner that stops too

`bench/cascade.sh --experiment pauses` stops the primary, and then the next voter that logs a step of its election. The simulator already had such a test, and passed it in 70 ms. Real processes found two cases that it lacked,
because a process stops between two of its messages, and the simulator's stopped between two steps.

| the winner stops | gap (ms) | cause | fix |
|---|---|---|---|
| after its first vote request | 212, once | The next candidate ran in a lower epoch. It needed the one voter that had promised, and gave up only after 150 ms. | It runs again once that voter's pre-vote shows the promise. |
| after its stream's first message | 269 and 271 | A voter took the heartbeat before the stream was its current one, so the stated timeout did not apply, and it waited 300 ms. | It takes the heartbeat afterwards. |

I inferred both causes, the first from the nodes' logs and the second from the gap's length. A scenario for each fails without its fix. For the first I began by letting the candidate give up at once.
One of its first 69 timings still took over 70 ms, since its own voters then waited for it.

On an idle machine, with go-redis through a gateway at 40,000/s and TLS, three runs of 24 s each in turn, before the second fix:

| | timeout of 15 ms | 12 ms |
|---|---|---|
| 12 pauses of the primary alone: median gap; worst (ms) | 26.2; 29.1 | 26.4; 30.2 |
| late payments at those | 0 | 0 |
| longest wait in each run, which has three stopped winners (ms) | **618**, 64, 278 | 70, 69, **283** |

**12 ms gains nothing there**, so the timeout stays 15, and the median misses 25 by 1 ms. The wait for processors probably raises the timeout above both; I did not record it. On a machine that was half busy, 12 ms did give a median of 21 ms in place of 25.
In the run with 618 ms no gap exceeded 67 ms, but payments stayed late for over half a second after two of the three double failures. I did not find the cause.
