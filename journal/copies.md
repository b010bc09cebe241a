# Copies that survive their donor, and flow down a chain

**Problem.** At 9663aa7 a donor's death at 66% of a copy repeated all of it, after a wait as long as the copy had run. A region of 12 nodes took 5.9 times one copy, because
readers waited for their relay and then shared it two at a time. And `add-host` copied eight shards at a time.

## A donor's death

Replicas flush at random moments, on purpose, so no two have a file in common.

| option | verdict |
|---|---|
| Copy by key range, and catch each range up from the log | Rejected by estimate, not built. Records lie in time order and keys in hash order, so the donor reads at random. The receiver applies 200 bytes in 2.5 µs, 80 MB/s a core, and compacts all of it again. Digests, horizons and flush marks would each need a logical form, and a mistake in one makes a replica differ. |
| Identical files on all replicas | Rejected. Whole quorums would flush at once, and existing data would gain nothing. |
| Generic content-defined chunks, as in rsync | Useless: within a flush the records are in hash order, so two replicas share no run of bytes longer than one record. |
| **Assemble the next donor's record files from the records already received** | Chosen. It needs no new format, and the result is the donor's file byte for byte, proven by its SHA-256. A bug can cost time, but no right answer. |

The donor sends 7 bytes for each record of about 195. Six would collide in 1.8% of the files of 256 MiB, each of which is then sent in full, so the seventh is cheaper.
Up to 32 parts are in flight at a death, so the old files have holes. The receiver finds the next record after a hole by its checksum, which is seeded with its address.

**What it does not save.** Runs, Pebble's files and packed files: about 12% of a shard of plain payments. They now travel last, so a death during the first 88% loses none of them, and one at the very end repeats about 15%.
A shard that is mostly balances or collections gains little. The wait for the old donor is now the time that a change would repeat, so such a shard waits as before.

## A region

Each node may send `catch_up_bandwidth`, so any fan-out divides the rate. A chain does not. Forwarding whole parts would not do: 32 parts of a small snapshot finish together, so each hop would add most of a copy.
The forwarder therefore sends each 256 KiB chunk as soon as it has written it, from hard links that outlast its own installation of the snapshot, and serves the log from its spool.

- A donor takes only one receiver that can forward. Otherwise ten empty readers beside a healthy relay would start two chains at half the rate.
- When the head loses its donor, every link ends and forms again. The manifest lists the forwarders, so that no node follows one that it feeds.
- A node that keeps its log may get a snapshot from an unverified donor, which only that log proves. It forwards nothing.

### A chain that finished one node per round

A tester (a model) ran a chain with `log_retention: 4MiB`, `catch_up_bandwidth: 3MiB` and memos of 2 KB. After donor faults the readers lagged behind the relay. 8 to 11 s after each forwarder's installation
its child failed with "frames were purged from the log", and everything below began again: the three readers finished 15, 36 and 47 s after the relay.
The design had assumed that a child finishes just after its forwarder. So the forwarder dropped the session's ID from a request for the log, and passed it to the new replica as an ordinary one. That was wrong in three ways:

| fault | now |
|---|---|
| The session retained no log. | It records its receiver's position, and the node purges nothing after that. The forwarder outlives the replicas, so this holds from a replica's first purge. The bound is a donor's 4 GiB, counted from the spool's size. |
| The log shared `catch_up_bandwidth` with the files, so it could fall behind for ever. | It is outside the budget, like any spool. |
| A replica whose commit was still before the spool's end answered 503, which ends a transfer at the third attempt. Found by reading, not in the logs. | It sends no frames until it is past the receiver. |

Keeping the spool as a second log was rejected unbuilt: it needs a second source of frames, and writes each twice. Handing the session to each new replica's donor would leave it unowned between replicas.
`TestForwardedSessionKeepsItsLogAcrossInstallation` fails when any one of the three changes is removed. `TestSlowChainKeepsItsLogAfterTheRelaysInstallation` slows the link below the relay:
in one run each, the old code failed with the tester's error and the new code passed. A crash of the forwarder's process still ends its session.

## Measurements

`bench/repair.sh` on an idle AMD EPYC virtual machine with 32 cores, with TLS and data on tmpfs. The four experiments ran side by side on 6 to 9 cores each, three times, alternating with the build from before these changes.
"Current" runs from the start of the processes until each is ready.

| experiment | before | after | change that gains it |
|---|---|---|---|
| A voter copies 1.2 GB at 200 MiB/s, under 40,000 payments/s: transfer and check | 6.5 to 6.7 s | 5.8 s | Record files are checked while the next arrive, not in one pass at the end. |
| The same: current | 7.1 to 7.3 s | 6.3 to 6.4 s | |
| Its donor is killed at 66%: bytes beyond one copy | all that had arrived | 3% | Assembly. |
| The same: pause before the next donor | 3.9 s | 0.1 to 0.2 s | The wait follows what a change would repeat. |
| The same: current | 16.0 to 16.2 s | 9.0 to 9.2 s | |
| One relay copies 0.23 GB at 20 MiB/s over 70 ms, under 2,000 payments/s | 11.7 to 13.6 s | 13.1 to 13.5 s | None. The fastest run's snapshot was 10% smaller. |
| All 12 nodes of its region | 65.1 to 65.8 s | 17.4, **28.4**, **28.1** s | The chain. |

No payment was late in any of these runs.

**The two slow refills** had both relays on one donor, at half the rate each: donors were drawn at random, which the design had overlooked. A relay now prefers its planned parent, and the plan spreads those.
After that change there was one run only, on three cores of an overloaded machine, with 84 MB at 7 MiB/s: both relays had the full rate, and the region took 20.2 s against one relay's 13.1 s.
Its last reader had the snapshot 2 s after the relays; the rest was the start of 12 processes on three cores, where 2.3% of the payments were late.

**A late death.** One run on those three cores killed the donor at 95% of 285 MB. That repeated 10.7% of the bytes.

**Time lags behind bytes.** After the death at 66%, the second session took 4.2 s for 460 MB, which the link carries in 2.2 s. A snapshot of this size has only five record files, and each is scanned by the donor, indexed and then written in turn.
With thousands of files, three are always in different phases and the link has other files to carry, but no large shard was run.
