# Connections take a node beyond its memory budget

**Found by** a reviewer, which is a model, by comparing the manual with the promise that `memory_budget` covers the whole process.

**Measured** on a primary with a budget of 1 GiB, no data, and 8,000 connections that each ran these steps in turn:

| after | resident memory |
|---|---|
| the start | 76 MiB |
| `PING` | 185 MiB |
| `GET` of 60 KB | 896 MiB |
| a pipeline of 500 small reads | 1,131 MiB |
| `ECHO` of 50 KB | 1,750 MiB |

**Cause.** A connection keeps several buffers of up to 64 KiB for reuse. `client_buffer_size` counts their contents, not their capacity, and the garbage collector doubles it.

**Open; no fix was tried.** The buffers could return to a shared pool whenever a connection is idle. That changes every request's path, for a fault that loses no data, and its cost would need the full benchmarks.
A [soft limit on the heap](../memory-budget.md) frees nothing that is live. The peaks of a repair and of `cascade verify` were not measured.

**Test.** `TestIdleConnectionsFitMemoryBudget` is an expected failure.

**Fixed for buffers.** Before it waits for input, a connection returns its request, its local replies and its send buffer to pools, unless they are below 1 KiB (`TestIdleConnectionsKeepNoLargeBuffers`, which allows 4 KiB of growth).
The read buffer of 16 KiB stays: with TLS, only a blocking read shows whether a record is complete, and that read needs its buffer.
