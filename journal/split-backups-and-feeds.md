# Backups and change feeds across a split

**Problem.** A split creates a shard that no running backup and no feed consumer knows. Its first snapshot takes hours at 2 TB, and a backup takes four at a time.
A restore used `shard_count` alone to decide who owns a slot. None of the options below was timed; they differ in what can be lost.

## Finding the new shard

| option | result |
|---|---|
| Poll the controllers' status | Not built. Each call polls every node, and a backup must work without controllers. |
| **Read the forks in the source's archived log** | Chosen. The archiver already has the last configuration frame. It also gives `--shard` a meaning that survives splits: a shard and its descendants. The new shard's addresses still come from a controller. |

## The time before the child's first snapshot

| option | result |
|---|---|
| Start with a snapshot, as for any shard | The times from the fork to that snapshot would be no targets for the whole cluster. It remains the result if no node has the log from the fork. |
| Start at the end of the source's archive | The child's nodes may have copied a later snapshot, and then lack those frames. |
| **Start at the fork, whose hash a child's node supplies** | Chosen. A restore plans the source up to the fork, recursively for a child of a child, and continues with the child's log. The hash chain is checked across the two. |

The first version did so only if the child's own source had a backup. When a backup started after two splits, the child of the child could look before its source had begun, and so lost that time.
A tester (a model) found it. The condition now concerns the first ancestor.

The planner needed no second search: the fork enters the catalog as a snapshot without parts, and the source's plan replaces it afterwards.

## The shards of the restored cluster

A child is restored exactly if its source's target includes the fork. The cluster file has to list its nodes.

- Raising `shard_count` would give the even map of that count, and so wrong owners. The first version of the split would have recorded the present number of shards in each new generation, with that result.
- Restoring onto spare hosts needs every host to choose the same spares, and a role for each. Not built.
- `split_shards` lists the children beside the unchanged `shard_count`. The restore refuses any other set, and prints the right one.

## Expiry

A shard that knows of no backup expires payments by age alone. A flag in the fork's record would outlast `cascade backup forget`, so before the fork the controller tells a majority of the child's voters
that a backup is pending. That request can only stop expiry; a report that permits it still needs the backup's certificate.

## The feed

The source's feed stops before the fork with `-SPLIT` unless the request says `SPLITS`. An error alone, with the tokens in its text, would have been less code, but a consumer could then not store the
new shard in the same transaction as its position. The child's feed starts at the fork, although its log has the source's earlier frames: those have keys of both shards, and a consumer would see them twice.
