# The gateway ended an overload's refusal before the client had got it

**Found by** a tester, which is a model. The refusal of a deposit waited behind a pending payment. A payment that arrived 600 ms later ran, and was declined for good.

**Cause.** The 250 ms counted from the arrival of the refused request.

**Fix.** They count from the delivery of the first refusal to the client's output. The node's rule, that no reply is pending, would never end the refusal of a connection that keeps using other shards.

**Test.** `TestOverloadLastsWhileItsRefusalWaitsForEarlierReply`.

**Cost.** A refusal lasts longer, by the time that its first reply took.
