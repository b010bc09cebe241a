# Congestion control on short links

## Problem

In a traced run on separate machines, the link from a primary to a needed voter stalled for about 150 ms. Its frames then stayed over 50 ms behind for 700 ms, although the voter synced each in 1 to 5 ms:
the backlog drained at only 1.4 times the usual rate. Those machines default to BBR, which paces a stream by the rate that it has seen, and probes for more in steps of a quarter.
A replication stream is limited by its application, and needs several times its usual rate exactly after a stall or a failover.

## Measurements

Two of four shards changed their nodes' connections and two kept BBR, [at the same time on the same machines](stolen-time.md#measurements). Each run of 40 s had the loss of a zone.

| late (%) | | | | | | |
|---|---|---|---|---|---|---|
| BBR | 0.16 | 34.3 | 14.8 | 2.9 | 13.4 | 3.7 |
| CUBIC beside it | 0.04 | 13.6 | 14.5 | 2.6 | 11.0 | 1.4 |
| BBR | 0.56 | 0.10 | 1.04 | 1.55 | 0.20 | |
| Reno beside it | 0.17 | 0.00 | 0.20 | 1.49 | 0.09 | |

The shards without BBR had fewer late payments in all 11 runs. The median did not change. With Reno they also changed their primary less often, which I cannot explain: it may be chance, and it flatters Reno's row.

An earlier comparison without faults [had shown nothing](where-the-time-goes.md#guesses-that-the-same-machines-refuted), and I had dropped the idea. The cost is in the recovery, which that run lacked.

## Decision

A connection of a node or a gateway that would use BBR, and whose handshake took under 10 ms, selects Reno. Where BBR is the default, Linux lets an unprivileged process select only that or Reno, not CUBIC.
Any other default stays. So does BBR from 10 ms on, where random loss would limit a window.

The price: on a short link that loses packets, BBR would have kept its rate. The primary then hands over, as it does on a machine with CUBIC. The gray run was not repeated, and the gateway's connections were not measured by themselves.
