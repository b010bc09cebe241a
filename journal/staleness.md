# Staleness without wall clocks

**Problem.** A replica compared its wall clock with the primary's. A primary an hour ahead gave reads 21 s old, and one 15 s behind
made readers refuse everything. A candidate that was paused during its publication dated its log from when it woke up.

| option | verdict |
|---|---|
| Date news from its arrival | Wrong: a socket buffer, a capped link or a pause delivers old news late. It is now a simulator mutant. |
| Add up each hop's holding time | Leaves out the time on the links, for the same reason. |
| Each reader asks the primary | Correct, but the primary's work grows with the tree, and every reader must reach it. |
| Relate the two clocks once, when a stream opens | Drifts by seconds in a day, and includes three round trips of handshake. |
| **The child sends its monotonic clock every second** | Chosen. Any delay can only make data seem older. |

The price is that the bound includes the way up as well as the way down, so a reader 140 ms away shows a lag of at least 140 ms.

A node that was always a little behind never reached its parent's commit sequence, and so never counted as current. It now
remembers the ends that it has yet to reach, at a resolution of 1/64 of its lag. A node that has reached none since its start
has no bound. Its status then estimates the lag from its last frame's time, on the primary's clock.
