# One line of the change feed took 3.5 GiB on a node

**Found by** two testers (models). One `HSET` of 32,000 fields under a key of 4 KiB gave a line of 788 MB.

**Cause.** A line repeats the key for each member, and the node built it, and a copy, outside every budget.

**Fix.** A line of over 512 KiB is encoded twice: once to count its bytes, and once in parts, each after the client has taken the previous one.
The writes that it refers to are charged to the connection. Refusing the line would stop every consumer at that transaction for good,
and refusing the write would not help with existing logs. The line keeps its size, so a consumer still needs that memory.

**Tests.** `TestLongLineIsEncodedInParts`, and `TestFeedDeliversLongLineBetweenOthers` for the framing. In the testers' scripts a node now peaks at 103 and 245 MiB, but they still fail for the line's size.

**Cost.** Long lines are encoded twice.
