# Go's monitor thread, and the gateway's processor time

## Problem

Each system call that goes through Go's scheduler wakes the runtime's monitor thread. That then polls every 20 µs until all processors are idle.
It took 10% of a gateway's time, and 11 to 15% of a voter's.

## Nodes

A node's fsync must go through the scheduler, so the monitor's timers have to be slower.

| option | verdict |
|---|---|
| Write the thread's `timerslack_ns` in `/proc` | It needs `CAP_SYS_NICE`, and finds the thread by its order. With 2 ms, five voters took 2.25 cores in place of 2.66. |
| A large slack on every thread | It would delay Go's timers, and the 3 µs for which a thread sleeps before it steals work. Not built. |
| `syscall.AllThreadsSyscall` | It fails in a build with cgo, which is the default of `go install`. |
| `GODEBUG=schedtrace` with a huge interval, which keeps the monitor at its period of 10 ms | A blocked thread would keep its processor for up to 20 ms, and the runtime prints to the log. Not built. |
| Execute the program again with a slack of 1 ms, and reset it at each tick on the thread that runs the tick | Chosen. It needs no privilege, and also repairs the threads that the monitor starts. |

In three alternating runs of `bench/cores.sh` at 40,000/s, five voters took 2.47, 2.48 and 2.44 cores without the slack, and 2.03, 1.98 and 2.07 with it. The median was 5.6 to 6.0 ms without and 5.6 to 5.7 with it.
The p99 was 8.9, 8.8 and 8.4 ms without, and 8.5, 8.3 and 9.7 with it. Its effect on cold reads, which block their threads, was not measured apart.

After 3 s of load, two of a node's ten other threads still had the large slack, since they had not yet run a tick.
The first version restarted for ever if its marker variable was set but empty, since the first of two entries counts.

## The gateway

A gateway makes no blocking system call, so it needs no slack: its reads and writes to nodes now bypass the scheduler, as those to clients did. Its profile also showed 8% in the check
of every connection's timeouts each 50 ms. It now visits only those that have had a request.

Each change by itself, with a generator in C that sent 20,000 payments/s over 4,000 connections. Three voters shared five cores of a busy machine with it, in alternating runs of 3 s:

| design, each added to the one above | µs a payment | p99 (ms) |
|---|---|---|
| Before | 48, 42, 46 | 17, 20, 22 |
| Timeouts of busy connections only | 42, 38, 40 | 20, 14, 77 |
| System calls to nodes bypass the scheduler (kept) | 40, 35, 36 | 19, 27, 13 |
| `GOMAXPROCS=2` | 36, 36, 37 | 30, 16, 39 |
| `GOMAXPROCS=1` | 30, 29, 28 | 39, 28, 85 |

With go-redis on a quieter machine, both changes together took it from 62, 55 and 54 µs to 44, 44 and 45, which includes its start and its clients' logins. The p99 was 11.6, 8.8 and 7.4 ms before, and 8.1, 7.6 and 7.8 after.

[Ticks](gateway-ticks.md) came next. What remained before them was the reply's `sendto` (27%), Go's scheduler (25%), reading and parsing (24%), and the node's connection (14%).
One thread removes most of the scheduler, but worsens the p99, and would lengthen the backlog after a failover. [streaming-gateway.md](streaming-gateway.md#processor-time) has the earlier attempts to poll less often.
