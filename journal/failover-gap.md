# The write gap of a failover

A payment is late after 50 ms. At 40,000/s for 600 s, 0.1% is 24,000 payments, or 1,200 for each of the churn run's 20 failures.
[The performance page](measurements-7024824.md#churn-and-gray-runs) describes the machines. The final runs are of commit 5e3a600.

## Stages

Medians of the 60 failures in three churn runs. The floor is for a round trip of 2 ms and an fsync of 0.35 ms. The vote and the epoch start
come from the winner's log, which has a resolution of 1 ms. The other two stages were not timed separately.

| stage | floor (ms) | median | worst |
|---|---|---|---|
| Vote: from the campaign's start to its first frame | 2.35 | 4 | 11 |
| Commit of the epoch's first frame | 2.35 | 5 | 17 |
| Timeout and pre-vote | 21 | 33 for both, the remainder | |
| The client learns of the winner, resends and gets a reply, beyond that commit | 3 | | |
| Write gap at the client | 28.7 | 42 | 72 |

A kill is no quicker than a silent failure. Earlier measurements showed that the kernel takes about 50 ms to free the process's memory before
it closes the sockets, so the timeout comes first.

A switchover has no timeout, so its floor is 7.7 ms. Its medians were 14, 17 and 19 ms, which misses the target of 15. The next thing to try
is to let clients resend to the target during its campaign, which would save a round trip. It needs a provisional route in the client,
since the candidate can fail, and was not built.

## What the first rehearsal showed

Runs of 150 s with 10 faults, which is twice the final density, at commit 294a52f. The churn run was 0.19% late and the gray run 2.18%.

1. **Real gray faults counted as false alarms.** The replaced primary is alive, so two such faults raised the timeout for a minute. Ten stalls of
   200 ms then caused no failover and made 89,933 payments late, and a capped link made 32,021 late.
2. **Needless elections are cheap, but their effect on the timeout is not.** The churn run had three, with gaps of 21 to 34 ms. A steady run had none.
   In one of them the primary kept writing but heard nobody, so its network had stalled, not its process.
3. **The preferred primary outranked the other criteria,** so it won even if re-parents had put relays under it. For 45 s the median latency was up to 21 ms instead of 7. We attributed that to relays, but did not confirm it.

Three changes followed:

- The successor watches the old primary for 3 s. If that node goes on lagging and the successor does not, the timeout is restored.
  The first version mistook the successor's own pause for the old primary's lag, and failed the simulator's test of sustained jitter.
- The third false alarm raises the timeout steeply, not the second.
- The zone and the number of relays rank before the preferred primary.

Two alternatives were rejected without a run. A fast decay after any calm period would allow a failover at every stall that comes a few seconds after the last.
A budget of false alarms for each minute cannot tell the gray run from jitter, since that run impairs a primary about once a minute.

## Each change's gain

The three changes were measured only together. The churn run went from about 1,160 late payments for each failure, needless elections included,
to between 440 and 950. The spare connections, the frames in votes, the client's warm connections and the 20 ms timeout were not measured one by one.

## Stalls without a fault

A real-time probe on each voter's machine saw the whole machine stop for up to 46 ms. Traces of busier machines showed the kernel descheduling one of the primary's
threads for 15 to 40 ms. Such a stall now ends in a needless election, with a gap of 24 to 54 ms. We did not find a cause in Cascade.

## The gateway under churn

An untuned valkey-go reached only 9,200 of 40,000 payments/s through the gateway, so every payment was late.
The gateway answers one batch of a connection before it reads the next, and a batch was one read of 16 KiB: about 70 payments for each commit.

A connection that pipelines deeply now gets a buffer for a whole batch of 512 requests. That reached 29,000/s, and is still saturated.
We had expected 68,000/s, wrongly assuming that a full batch takes no longer than a small one. The next step is several batches in flight
for each connection, which was not built. The write gaps were 60 ms at the median and 76 at worst before the change, and 62 and 72 after it.

## Without controllers

One run was 0.198% late. Its first fault, a one-way partition, had a gap of 228 ms and half of the late payments. We did not find the cause.
No other gap exceeded 70 ms.
