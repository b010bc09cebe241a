# Tests that failed on a loaded machine

Developers, which are models, saw each of these fail outside CI. They were then run on four cores, beside builds and other clusters on the same disk. No limit was changed. The only cost is that CI overlaps fewer tests.

| test | cause | result |
|---|---|---|
| `TestIncident17...` | The added link delay makes the primary hand over its role. A kill right after that starts no failover, and the test waited for one. | The test was wrong; see below. |
| `TestFullTopology` | A false alarm replaced the primary during the switchover, so the page never showed a switchover. | CI runs the browser tests alone, because the unit and race stages stall every fsync. Pausing failover in the test was undone: a reviewer (a model) found that weaker. On a starved host the test can still fail. |
| The same | The primary rightly refuses a switchover while every voter lags by over 250 ms. Single fsyncs took up to 356 ms. | A switchover without a named target now [waits](drain-fails-on-deposed-primary.md#a-working-primary-that-refuses). |
| The same | The old primary has promised the successor's epoch, and sends no more heartbeats. If the other promises are slow, the voters suspect it and elect another. The operation succeeds, but as a failover. | Not changed; it is a [stall that deposes a primary](scheduling-stall-deposes-primary.md). With 120 processes on four cores, 5 of 7 runs failed on a saturated disk, and 0 of 3 on tmpfs. |
| `TestIncident14...` | Write gaps of over 100 ms, with and without a re-parent. | It runs alone; see below. |
| `TestOutageEndsPromptly`, `TestFailoverNeedsNoStore` | Not reproduced in two runs. Their longest gaps were 3.0 of 4 s, 1.5 of 2 s, and 97 of 150 ms. | Not changed. Of the 3.0 s, 2 s are by design a restarted voter's wait for a silent member. |
| `TestFailoverNeedsNoStore` | Beside simulators and a cluster under the race detector on its cores, 4 of 5 runs had gaps of 213 to 406 ms. Gaps of over 200 ms also occurred without a failover. | Not changed. With those cores to itself it passed 12 runs, whose longest gap was 92 ms. |
| `TestReaderMovesUnderLaggingRelay` | Under the race detector its cluster uses 2.9 cores. On four cores its longest gap was 0.1 s alone and 1.8 s as one of three, and four failed its limit of 2 s. | The `race` stage runs `test/e2e` alone. |
| `TestDailyOperations` | Under the race detector, on four cores with other clusters, it was still making progress at its limit of 3 minutes. | Not changed. |
| `TestSecondForcedFailoverContinuesFromErrantLog` | It forced a failover while a node was opening its log, which is rightly refused. | It waits for those nodes to start. |
| `TestRecoveryFromOldCopyFindsMemberAtReusedAddress` | Not reproduced in 21 runs. | Not changed. |
| `TestRemovedVotersThatStartBeforeTheirNetworkElectNobody` | Not reproduced in 21 runs. It caught the old code only if the network returned at the right point of a periodic check. | It runs with three delays. Without the fix, 5 of 6 of them failed. |

## The handover of TestIncident17

It timed out in 3 of 78 runs of a step on a busy disk, and in none of 49 on tmpfs. Each failure had a `primary_slow` event 90 ms after the delay began, with a `target_latency` of 7 to 15 ms.
The test slows the primary first, and then each other voter. If commits already took 10 ms, the voters were measuring their links, and their reports from before the delay were still on the way.
The primary acted on those, and the kill 50 ms later found a switchover under way.

The test now kills the primary of the third write that is acknowledged after the last delay, not of the first. It requires the same events, and passed 120 of 120 runs on that disk.
`TestPausedCandidateServesNoStaleRead` shares that helper, `runElectionUntil`, so its kill comes two writes later too.

| rejected | why |
|---|---|
| Killing the new primary after a handover | A reviewer (a model) found that it excuses any handover. |
| Letting the voters' measurements expire sooner | No measurement foresees a delay that starts later. Pings over a lossy link arrive in bursts, so that primary might never hand over. This was reasoned, not tried. |

## The gaps of TestIncident14

A probe called `fdatasync` beside one cluster. All voters share that disk, so a stall of it stops a majority.

| longest `fdatasync` | 11 to 19 ms | 37 ms | 68 ms | 140 ms |
|---|---|---|---|---|
| longest write gap | 19 to 37 ms | 85 ms | 92 ms | 198 ms |

`TestIncident10...` later failed with a gap of 122 ms in which a write of the store stalled too. A probe beside the whole suite saw 11 calls of 40 to 131 ms while
the parallel tests ran, the longest as two of them ended, and none of 40 ms during the tests that run alone. So the six parallel tests that limit a re-parent's gap now run alone, before the others.
Their limits, workloads and cores are unchanged. That costs the suite about 80 s, and does not help on a disk that other programs use.

With the cluster on tmpfs, the longest gap of six runs was 29 ms. Two clusters and a compiler on the same four cores had gaps of up to 136 ms even there.
A first guess, that the test's memory budget of 16 MiB causes collections, was wrong: nothing limits the heap.

## The gaps of TestOutageEndsPromptly

It was run 52 times on four cores at a load of 200 to 400, 20 of them on tmpfs, and failed once. Its first case ran 16 more times with kept logs, and exceeded 4 s once, in the same seconds.

| Case and limit | Usual gap | Longer gaps |
|---|---|---|
| Two zones return, 4 s | 2.3 to 2.6 s, of which 2 s are the check for a forced failover that waits for silent members | Up to 3.4 s, also on tmpfs. By the logs and the code, a voter's first read of the store finds two members still starting, and waits 2 s for the silent third. The next read follows within 0.5 s, and can spend 0.35 s on that member again. 5.2 s once, when opening the voters' data took 2.5 s. |
| A voter needs a snapshot, 2 s | 1.1 to 1.6 s, of which 1 s is the search for a parent | 2.0006 s once: the start took 0.22 s, the snapshot 0.5 s, and its installation 0.15 s. The longest on tmpfs was 1.5 s. |

Both excesses came while other clusters saturated the disk. Nothing was changed.
