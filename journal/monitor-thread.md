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

After 3 s of load, two of a node's ten other threads still had the large slack, since they had not yet run a tick.
