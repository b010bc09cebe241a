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
In the run with 618 ms no gap exceeded 67 ms, but payments stayed late for over half a second after two of the three double failures. I did not find the cause then. [The stall run's entry](stall-run.md#a-winner-that-fails-too) has it.

## No healthy successor

Gaps of 315 to 497 ms at a zone's loss and on a noisy host [fitted](where-the-time-goes.md#table-3-the-fleet) the timeout of 300 ms for a primary without a healthy successor. That was an inference, so `primary_lost` now names the timeout that expired.
One stall or fsync of over 20 ms makes a voter unhealthy for a second. So voters that work 93% of the time can all count as unhealthy, and a dead primary was then treated like a stalled one.

The simulator gave each of five voters random stalls for 13 s, and then cut the primary's power, with six seeds for each cell. A cell has the worst gap at that failure in ms, and the share of the last 10 s before it that was late, in percent.
Time is late from 42 ms after the last acknowledgement. Six seeds rank only large differences.

| timeout without a healthy successor | fsyncs of 20-40 ms, 7% of the time | stalls of 10-40 ms, 8% | 10-100 ms, 12% | 20-60 ms, 29% | 50-200 ms, 29% |
|---|---|---|---|---|---|
| 300 ms, as before | 333; 0 | 329; 0 | 402; 2.4 | 425; 3.1 | 450; 21 |
| 15 ms, as with one | 25; 0 | 27; 0 | 55; 0.4 | 79; 1.7 | 107; 8.6 |
| 50 ms | 60; 0 | 75; 0 | 63; 2.0 | 107; 3.6 | 205; 14 |
| Twice the primary's longest stall of the last 2 to 4 s, from 50 to 300 ms | 60; 0 | 112; 0 | 222; 2.9 | 185; 2.9 | 450; 19 |
| **50 ms, or 300 if the primary stalls for 12% of the time** (kept) | 60; 0 | 75; 0 | 335; 2.8 | 425; 3.1 | 450; 21 |

The simulator prefers 15 ms everywhere, with up to 480 elections a minute. But its elections take no processor time, and real ones on starved hosts took [84 to 197 ms](where-the-time-goes.md#table-1-the-production-run-at-a68cdafa) at the median.
`TestStarvedVotersDoNotElectInALoop` stands for those, and both 50 ms and twice the longest stall fail it: on such a machine one stall follows another with no heartbeat between them, so the silence has no useful bound.
The kept design passes it, and changes nothing for a primary that stalls that often. **There a failure still costs 300 to 450 ms**, and so it does [while requests are late](../docs/overload.md). Whether the runs on separate machines were in either state is not known.

Five real voters on four cores and tmpfs took 5,000 payments/s for 48 s, with four power losses of the primary. A script stopped each voter in turn for 30 ms in every 520. Two runs each, in turn, and all checks passed:

| | before | after |
|---|---|---|
| Gaps, seed 1 (ms) | 98, 34, 315, 315 | 70, 63, 67, 63 |
| Gaps, seed 2 | 346, 283, 67, 274 | 62, 68, 60, 62 |
| Late (%) | 1.47, 2.02 | 0.19, 0.14 |
| Unplanned elections | 3, 3 | 3, 4 |

My first version took the share from `StalledPercent`, and changed nothing in the simulator. That figure includes every late tick, and so is high even on an idle simulated voter. Only stalls of 5 ms count now.

## A candidate that resumes

In 2 of 48 double failures on an idle machine, and 2 of 23 on busy cores, writes stopped for another 90 to 120 ms just when the stopped voters resumed.
The candidate read of the primary that had been elected meanwhile, in an epoch below its own, and so kept its campaign. It answered the gateway's watch with that primary's epoch and its own address.
The gateway took that for a campaign against the working primary, and moved its requests there for 100 ms. No voter would have voted for it.

A node now names itself only while it runs against the newest primary that it knows. I inferred the cause from the nodes' logs of one such case and the gap's length. A scenario fails without the fix.

## What the wait for processors costs

On an idle machine, with go-redis through a gateway at 40,000/s on 16 cores for the cluster, the primary's timeout was 16 to 20 ms in all 24 failures, and never 15: healthy voters wait 64 to 80% as long as they run.
A build that ignores that wait alternated with it, in runs of 25 s with eight double failures each. Both preceded the fix for the candidate that resumes, whose gaps are left out.

| | default | always 15 ms |
|---|---|---|
| First gap, where the winner stopped after its first commit (ms) | 25.3, 27.4, 27.0, 26.5, 26.2 | 22.7, 22.8, 25.1 |
| Gaps if it stopped at the start of its campaign | 45 to 63 | 35 to 52 |
| If it stopped once its epoch was established | 52 to 63 | 49 to 57 |
| Longest wait in that run | 78 | 66 |

So the rule costs about 3 ms for each failover there. Starting it at a ratio of 1 in place of 0.6 would regain most of that. I did not, because it shortens the timeout by up to 10 ms on moderately shared cores, and that side was not measured.

## Two candidates that split the voters

In a gray run, one capped link made 6,405 payments late, with a gap of 160 ms, where the next made 428 late. The logs showed two campaigns that began 1 ms apart. The earlier and lower one won with voters A and B.
A then also voted in the higher epoch, so the winner could not commit. But the winner and B ignored the later candidate, since it had not heard of their new primary.
That candidate won with A and the old primary instead, and so had to copy the old primary's longer log over the capped link. Had the old primary been dead, neither side would have had a majority until a campaign timed out.

A voter now ignores such a candidate only once it has seen its primary's epoch commit. Either a majority then has that epoch's first frame, or all voters answer the later candidate. The price is a second election of a few
milliseconds where the first would just have committed. A scenario with that split writes again within 60 ms of the failure under 100 timings, and does not without the change. The race is too rare for a run to show the gain.

## A copy over the bad link

The next gray run had a gap of 215 ms at 10% loss, with 7,850 late payments. The candidate's first winning votes included the old primary's, so it chose that log, which is always the longest, and began to copy it over the lossy link.
It gave up after 160 ms, although by then it had all five votes, and any three others would have won without those uncommitted frames. The next candidate needed 9 ms. The 160 ms above ended in the same copy, so the split was only half of that cause.

`TestCandidateCopiesNoLogOverBadLinkOfOldPrimary` shows it. Both designs below change how an election chooses its log. [The second was built later](bugs/copy-over-the-old-primarys-link.md).

| design | cost |
|---|---|
| If the winning log is the suspected primary's, and its vote lacks the missing frames, wait about one round trip for other votes. | One more timeout, which a shard with only that quorum always pays. |
| Begin the copy, but choose again once the votes win without the old primary. | The frames copied so far may have to be discarded within the campaign. |
