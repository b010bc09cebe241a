# One line of the change feed took 3.5 GiB on a node

**Found by** two testers (models). One `HSET` of 32,000 fields under a key of 4 KiB gave a line of 788 MB.

**Cause.** A line repeats the key for each member, and the node built it, and a copy, outside every budget.

**Fix.** A line of over 512 KiB is encoded twice: once to count its bytes, and once in parts, each after the client has taken the previous one.
The writes that it refers to are charged to the connection. Refusing the line would stop every consumer at that transaction for good,
and refusing the write would not help with existing logs. The line keeps its size, so a consumer still needs that memory.

**Tests.** `TestLongLineIsEncodedInParts`, and `TestFeedDeliversLongLineBetweenOthers` for the framing. In the testers' scripts a node now peaks at 103 and 245 MiB, but they still fail for the line's size.

**Second fix.** A line of 788 MB is more than some consumers can hold in one string, and none can skip it. What a key takes beyond 256 bytes as JSON now counts towards
the 28 MiB of a transaction's writes once for each member. By calculation a new line stays below 256 MiB: six bytes of JSON for each of those bytes, and about 350 for each of at most 165,536 members.
Omitting the repeated key instead would make existing consumers apply members to an empty key. `TestRepeatedKeyOfFeedLineIsLimited` was seen to fail without the limit.
Both scripts now stop in their setup, where the write is refused.

**Cost.** Long lines are encoded twice. One transaction can write only about 7,000 members under a key of 4 KiB. Keys of up to 256 bytes as JSON are not affected.
