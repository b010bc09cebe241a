# An overload lasted twice as long through the Go client

**Found by** a developer (a model) with an open loop above the capacity of four shards. After 10 s of it, payments took seconds for 10 s more, and some had waited 20 s.

**Cause.** A node refuses a request whose lease has expired in its queue with `TRYAGAIN`, and the client sent its whole backlog again. That backlog had no bound, and the node could not see it.
Deliveries also waited behind new requests, and were refused after 1 s.

**Fix.** Deliveries and settlements run first. The client bounds a growing backlog itself. [The design](../accepted-work-first.md) has the numbers.

**Tests.** `TestDeliveryRunsBeforeQueuedRequests`, `TestOverloadRefusesRequestsAndNoDelivery`, `TestLatencyIsNormalSoonAfterAnOverload`.

**Cost.** A program that starts calls faster than a shard ends them now gets `ErrOverloaded` sooner, where its calls used to wait.
