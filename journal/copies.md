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

