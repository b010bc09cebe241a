# Slot ownership as data

**Problem.** Six places computed a slot's shard from the shard count, and the topology replies assumed one range for each shard. A shard cannot be split on that.

| question | options | choice |
|---|---|---|
| The lookup | A binary search over ranges; a table with an entry for each slot. | The table, `hashslot.Map`. It takes 32 KiB for each process, and a lookup is one load on the path of every request. Neither was timed. |
| Its package | `topology`, beside the routes; `hashslot`. | `hashslot`. The Go client and the gateway need the map, and nothing else of the topology. |
| A version, and a check in the executor | Add them now; add them with the split. | With the split. Today every map is the even one, so a version would be a constant and the check could not fail. |
| The node's cached routes | A new field; the old form. | The old form, which 0.4.0 reads after a rollback. Writing it fails for a shard with several ranges, so that a split cannot forget it. |

## With splits

The version that the table above postponed was never needed.

| Option | Verdict |
|---|---|
| One version for the whole map | Rejected. Shards split at the same time, and their logs decide without the store, so nobody could issue it. |
| A version for each shard's claim, like Valkey's configuration epoch | It works, and was the first proposal. |
| No version: a child's index is above its source's | Chosen. The owner of a slot is the highest shard that has ever received it. A map is the initial shard count and a set of splits that only grows, so maps merge in any order, and a stale source cannot undo anything. |

The first version kept only each slot's present owner. Payments between shards need a slot's earlier owners too, so the map keeps the splits themselves, which is also its smaller encoding.
The price is that a false split would last until the process and its cache file are gone. A node therefore takes one only from the store, from its own log, from its own shard's voters,
or from a voter that gives its own shard's slots to a child that the store has announced.

`CASCADE.ROUTE` still starts with the *initial* shard count. A client of release 0.4.0 builds the even map from it, which stays right for every slot that has not moved.
