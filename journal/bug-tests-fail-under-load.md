# Tests that failed on a loaded machine

Developers, which are models, saw each of these fail outside CI. They were then run on four cores, beside builds and other clusters on the same disk. No limit was changed. The only cost is that CI no longer overlaps the browser tests with other stages.

| test | cause | result |
|---|---|---|
| `TestIncident17...` | The added link delay makes the primary hand over its role. A kill right after that starts no failover, and the test waited for one. | Not changed; a forced handover times it out in 2 of 2 steps. Killing the new primary then passed both, but was undone: a reviewer (a model) found that it excuses any handover. |
| `TestFullTopology` | A false alarm replaced the primary during the switchover, so the page never showed a switchover. | CI runs the browser tests alone, because the unit and race stages stall every fsync. Pausing failover in the test was undone: a reviewer (a model) found that weaker. On a starved host the test can still fail. |
| The same | The primary rightly refuses a switchover while every voter lags by over 250 ms. Single fsyncs took up to 356 ms. | Not changed. It needs a disk that others leave alone. |
| `TestIncident14...` | Write gaps of over 100 ms, with and without a re-parent. | It runs before the parallel tests; see below. |
| `TestOutageEndsPromptly`, `TestFailoverNeedsNoStore` | Not reproduced in two runs. Their longest gaps were 3.0 of 4 s, 1.5 of 2 s, and 97 of 150 ms. | Not changed. Of the 3.0 s, 2 s are by design a restarted voter's wait for a silent member. |
| `TestRecoveryFromOldCopyFindsMemberAtReusedAddress` | Not reproduced in 21 runs. | Not changed. |
| `TestRemovedVotersThatStartBeforeTheirNetworkElectNobody` | Not reproduced in 21 runs. It caught the old code only if the network returned at the right point of a periodic check. | It runs with three delays. Without the fix, 5 of 6 of them failed. |

## The gaps of TestIncident14

A probe called `fdatasync` beside one cluster. All voters share that disk, so a stall of it stops a majority.

| longest `fdatasync` | 11 to 19 ms | 37 ms | 68 ms | 140 ms |
|---|---|---|---|---|
| longest write gap | 19 to 37 ms | 85 ms | 92 ms | 198 ms |

`TestIncident10...` later failed with a gap of 122 ms in which a write of the store stalled too. A probe beside the whole suite saw 11 calls of 40 to 131 ms while
the parallel tests ran, the longest as two of them ended, and none of 40 ms during the tests that run alone. So the six parallel tests that limit a re-parent's gap now run before the others, like
those that limit a failover's gap. Their limits, workloads and cores are unchanged. That costs the suite about a minute, and does not help on a disk that other programs use.

With the cluster on tmpfs, the longest gap of six runs was 29 ms. Two clusters and a compiler on the same four cores had gaps of up to 136 ms even there.
A first guess, that the test's memory budget of 16 MiB causes collections, was wrong: nothing limits the heap.
