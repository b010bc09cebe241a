# One invalid route stopped every route update

**Found** by a reviewer, which is a model, by reading. It was not run on real processes.

**Cause.** `WatchRoutes` failed as a whole on a value that did not decode, and failed again at every retry.

**Fix.** The watch logs the value and keeps that shard's last route. The embedded store also refuses such a write.

**Test.** `TestInvalidRouteStopsNoOtherRoute` fails on 8207e64.

**Cost.** None.
