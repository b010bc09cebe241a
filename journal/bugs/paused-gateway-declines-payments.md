# A paused gateway skipped a deposit and declined the payments after it

**Found by** a tester (a model), in 3 of 3 pauses of 2.5 s. A pipeline's `INCRBY` got `UNCERTAIN`, and the 20 `TRANSFER`s that it should have funded were finally declined.

**Cause.** After a pause, the gateway [refuses the plain writes](gateway-replayed-writes.md) of large waiting input. It let the idempotent ones after them execute.

**Fix.** After one such refusal, every write of that input gets `UNCERTAIN`. A pipeline of payments alone still executes.

**What remains.** A write that is refused as an identical re-send stops no later payment. If its first attempt had not executed either, that payment can be declined in the same way. `TestResentPaymentIsNotDeclinedAfterRefusedDeposit` is the expected failure. A tester (a model) showed it on a node with direct redis-py and `socket_timeout=2`; [a write that a paused node refuses](resend-overtakes-hang-up.md) now leaves no record, which ends that case. It was not changed: another client's identical write can cause that refusal, and would then fail unrelated payments.

**Also open.** The refusal ends when a request starts a later burst, which may be the rest of the same pipeline. Another tester (a model) sent 12,000 payments at 2 Mbit/s, and saw declines after 3 of 3 pauses of the gateway and 3 of 3 of all nodes.
On nodes that is a regression of [their refusal after a pause](resend-overtakes-hang-up.md). That fix stays, because a deposit that silently applies twice is worse than a decline behind a reported `UNCERTAIN`. No fix was tried for lack of time.
One could refuse until the client has read the refusal. `TestLatePartOfPipelineDoesNotPassRefusedDeposit` is the expected failure.

**Test.** `TestPausedGatewayDeclinesNoPaymentAfterRefusedDeposit`, on real processes, seen to fail without the fix. The tester's script now holds for the gateway.

**Cost.** Those payments must be sent again.

**Closed.** The default role refuses the requests that this needs, and [the guard is deleted](../no-library-guesses.md).
