# Fixed or adaptive failure detection

## Problem

After a silent failure, nearly all of the write gap is the wait for `failure_timeout`. A closed connection needs no timeout. An
adaptive timeout could shorten that wait on a quiet network, but the same settings must cause no failover under 200 ms stalls.

## Options

Commit 22f2106 has both adaptive detectors and the comparison; the next commit reverts it. Each voter samples the longest gap between
the primary's messages in every 25 ms, and the timeout stays between 100 ms and 1 s.

- **Fixed:** 150, 250, 300 or 500 ms.
- **Phi accrual:** the mean gap plus 5.61 standard deviations (phi = 8), over about 1,000 samples.
- **Peak:** 1.5 times the longest gap, which decays with a half-life of 5 minutes. A gap that spans a failover counts, since
  otherwise no stall longer than the timeout is ever learned.

## In the simulator

Five voters, 40 seeds for each cell. A seed pauses the primary at random times for 300 s, the same times for every detector, and
then cuts its power. Each cell gives the needless failovers, and the median / worst write gap in ms.

```sh
go test ./internal/simulator -run CompareDetectors -comparison-seed-count 40 -v # at 22f2106
```

| detector | quiet | jitter: links of 5-20 ms, 10,643 pauses of 10-80 ms | 191 stalls of 200 ms, one a minute | 2,320 stalls of 200 ms, one in 5 s | 1,188 stalls of 400 ms, one in 10 s |
|---|---|---|---|---|---|
| fixed 150 | 0; 167 / 201 | 0; 332 / 365 | 191; 170 / 196 | 2,320; 173 / 226 | 1,188; 167 / 208 |
| fixed 250 | 0; 270 / 337 | 0; 437 / 473 | 0; 267 / 333 | 0; 267 / 339 | 1,188; 272 / 314 |
| **fixed 300** | 0; 315 / 349 | 0; 482 / 555 | 0; 318 / 382 | 0; 318 / 372 | 1,188; 320 / 406 |
| fixed 500 | 0; 514 / 547 | 0; 687 / 750 | 0; 516 / 584 | 0; 520 / 566 | 0; 528 / 579 |
| phi | 0; 119 / 185 | 8; 286 / 358 | 191; 121 / 137 | 2,319; 118 / 186 | 1,188; 121 / 175 |
| peak | 0; 119 / 185 | 0; 325 / 397 | 93; 299 / 360 | 82; 348 / 412 | 150; 623 / 663 |

## On real processes

One run each of `cascade dev` (small topology) at 2,000 payments/s: ten SIGSTOPs of 200 ms on the primary, 3 s apart, and then
`cascade bench churn --fault-kinds power-loss --faults 5 --duration 60s` without re-parents or switchovers. The six clusters ran
side by side on 24 cores of a busy AMD EPYC machine (load average 18 to 109). Every run verified all its payments.

| detector | failovers in 10 stalls | write gap, median / worst of 5 (ms) |
|---|---|---|
| fixed 150 | 10 | 207 / 261 |
| fixed 250 | 0 | 324 / 356 |
| **fixed 300** | 0 | 361 / 397 |
| fixed 500 | 0 | 570 / 631 |
| phi | 10 | 176 / 206 |
| peak | 1 | 1,003 / 1,131 |

## Decision

The fixed 300 ms stays.

- Phi gains about 200 ms and fails over at almost every stall. Stalls are rare outliers, not the tail of a normal distribution, so
  even one in 5 s hardly moves the variance.
- Peak looked like the answer to that, but it must suffer a stall to learn it, and a primary samples nothing, so it relearns as a
  voter. It also cannot tell a stall from a death: five real failures in a minute raised its gap from 414 to 1,131 ms. It wins only
  where stalls are frequent and longer than the fixed timeout, and there `failure_timeout: 500ms` is better on both counts.
- A floor above the stalls that must be tolerated would fix both, and is then the fixed timeout.
- 250 ms gains 40 to 50 ms and caused no failover here. A 200 ms stall plus a 25 ms heartbeat and a 10 ms tick leaves it 15 ms of
  margin, and it was not tried under overload. It is a reasonable setting for a cluster with dedicated cores.
