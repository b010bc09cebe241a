# One verdict on health

## Problem

The command line, the page and the metrics each classified nodes themselves. The page looked only at a node's state, so a reader 31 s
behind was green. "Healthy" meant "matches its layout", which a paused shard and a shard with a drained zone both do. Nothing looked at
the other controllers, so a drain said "can be switched off" of the store's last quorum.

## Decisions

- **Count failures by trying them.** A formula such as (n - 1) / 2 is wrong for an even ack set, for zones, during an unfinished
  change and after a restart. The controller removes each set of up to three voters and asks the election's own predicates. For five
  voters that is about 25 evaluations.
- **The voters' report replaces the record**, always in the status, but in operations only for a newer epoch. A re-parent reuses
  health up to 30 s old, which would replace a newer ack set of the same epoch with an older one.
- **A preview is bound by a digest of its changes.** An expected epoch would cover only switchovers, and would refuse after
  failovers that do not matter to the request.
- **Sessions are tokens in one controller's memory.** A browser cannot be made to forget basic authentication. Sessions in the store
  would fail when the page is needed most, signed tokens cannot be revoked, and a cookie goes to every port of the host. The cost is
  a new sign-in after a controller restarts. Only the chosen design was built.
- **Election events are limited for each shard**, because the store's limit is shared and one shard could erase the others' history.

## Wrong guesses

- Making `healthy` false without a possible failover hung the deployment test, whose three voters are in two zones. It would also have
  blocked `rolling-restart` on such a cluster for good. The old meaning is now `converged`.
- A first primary was recognized by epoch 1. With ranks in the epoch's low bits it is 15, and a screenshot showed a new cluster with
  "failovers: 1". The controller now compares with the first epoch of the node's history.
- `min` over controllers alone does not repair the alert on small ack sets: a partitioned controller then keeps an old small value
  firing. The rule uses only controllers that reach the primary.
