# A stall of 20 ms deposes a healthy primary

`TestIncident19CascadedVoterBlocksNoWrite` failed once in CI, and a developer, which is a model, traced it. It is now rarer, but a long enough stall still looks like a death.

- **How it shows:** The test's first seconds, repeated on 4 cores of a busy machine, lost their primary in 2 of 35 runs.
- **Cause:** Go's flight recorder caught three such changes. In one, the idle process was not woken for 28 ms. In two, a garbage collection lasted 35 and 61 ms while
  its threads held their processors for 9 to 30 ms each. None shows a wait in the protocol. The cluster's 11 processes share 4 cores, and the election timeout is 20 ms.
- **Attempt:** A timeout of 60 ms, with 20 ms kept as the limit of slowness, would outlast most of these stalls. It was withdrawn, because four scenarios limit a failover to 40 ms or so.
- **Wrong guess:** The first failures followed a re-parent or a kill, but one traced change came before either.

## A timeout that follows contention

Probes on each core showed that the delays are waits in the kernel's run queue, not time that the hypervisor withholds. A voter's threads in a fault test wait about twice as
long as they run, and a collection stops the process until its last thread gets a processor. A successor on such cores is no better.

- **Fix:** A voter reads its threads' scheduler statistics twice a second. While they show contention, the primary states 50 ms. A pause is no such wait, so it still raises no timeout.
- **Test:** `TestSchedulingDelayDeposesNoContendedPrimary`. No fault test changed.
- **Result:** Beside two busy loops on its 4 cores, `TestIncident19` failed 4 of 8 runs before and 1 of 8 after, run alternately. The machine's load average reached 200.
- **Cost:** A silent failure on shared processors takes 30 ms longer to detect. The longest gap in `TestRepeatedStalls` and `TestFailoverNeedsNoStore` rose from 80 to 96 ms; their limit is 150 ms.
  It also applies at 40,000 payments/s with 8 cores for the first primary: the longest gap of a churn run rose from 29-32 ms to 62-67 ms.
- **Rejected:** A longer timeout would only move the failures to that limit. Raising the limit of slowness too would keep a primary with 400 ms fsyncs.

Fault tests also had write gaps of 101 to 152 ms without an election, with and without moves, while other programs used the disk. Their cause is not shown.
`TestConcurrentVoterMovesKeepTheAckSet` once failed so at a load average of 150. Its longest gap, of 292 ms, came before the first move. In 28 further runs beside an fsync probe, no gap exceeded 49 ms.

`TestGatewayExecutesOnceAndInOrderThroughFailovers` once hung in CI. Its switchover had succeeded, and 130 ms later a needless failover elected the former primary again, so the test waited for
another id for ever. It now waits for another voter's promotion in the audit log, and so does `TestSecureDeployment`. Reviewers, which are models, rejected two
earlier forms as weaker: one accepted any later epoch, and one named the successor and delayed a restart.

## Ending

The election is a limit, and the guarantees state it. Until a paused primary resumes, its voters receive exactly what they would from a dead one. So any timeout that replaces a dead primary within T also replaces one that pauses for T.
The contended timeout now [depends on the successors too](../failover-timeouts.md). The gaps on a shared disk remain a known issue.
