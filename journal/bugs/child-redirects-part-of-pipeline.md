# A split's new node redirected a deposit, and declined the payment behind it

**Found by** a tester, which is a model, with a link that delayed the fork by 350 ms.

**Cause.** The node waited 250 ms for the fork anew for each request, so the fork could arrive between two requests of one segment. The waits also added up.

**Fix.** After a redirect to another shard, the rest of the burst waits no more, and is redirected by the same routes. Refusing it instead would send the deposit and the payment to different nodes.

**Test.** `TestChildRedirectsRestOfBurstAfterForkArrives`.

**Cost.** One more redirect for the rest of that burst.
