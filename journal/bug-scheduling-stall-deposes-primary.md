# A stall of 20 ms deposes a healthy primary

`TestIncident19CascadedVoterBlocksNoWrite` failed once in CI, and a developer, which is a model, traced it. It remains open.

- **How it shows:** The test's first seconds, repeated on 4 cores of a busy machine, lost their primary in 2 of 35 runs.
- **Cause:** Go's flight recorder caught three such changes. In one, the idle process was not woken for 28 ms. In two, a garbage collection lasted 35 and 61 ms while
  its threads held their processors for 9 to 30 ms each. None shows a wait in the protocol. The cluster's 11 processes share 4 cores, and the election timeout is 20 ms.
- **Attempt:** A timeout of 60 ms, with 20 ms kept as the limit of slowness, would outlast most of these stalls. It was withdrawn, because four scenarios limit a failover to 40 ms or so.
- **Wrong guess:** The first failures followed a re-parent or a kill, but one traced change came before either.

Fault tests also had write gaps of 101 to 152 ms without an election, with and without moves, while other programs used the disk. Their cause is not shown.
