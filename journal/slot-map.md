# Slot ownership as data

**Problem.** Six places computed a slot's shard from the shard count, and the topology replies assumed one range for each shard. A shard cannot be split on that.

| question | options | choice |
|---|---|---|
| The lookup | A binary search over ranges; a table with an entry for each slot. | The table, `hashslot.Map`. It takes 32 KiB for each process, and a lookup is one load on the path of every request. Neither was timed. |
| Its package | `topology`, beside the routes; `hashslot`. | `hashslot`. The Go client and the gateway need the map, and nothing else of the topology. |
| A version, and a check in the executor | Add them now; add them with the split. | With the split. Today every map is the even one, so a version would be a constant and the check could not fail. |
| The node's cached routes | A new field; the old form. | The old form, which 0.4.0 reads after a rollback. Writing it fails for a shard with several ranges, so that a split cannot forget it. |

Nodes take the map from their routes. Clients build the even map from the shard count in `CASCADE.ROUTE`, which must carry the ranges once they can differ.
