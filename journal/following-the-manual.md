# Following the manual

## Problem

The guides had been edited piece by piece, and their tests call the commands in their own way. A model that had written none of
the system followed the README, the deployment guide, the upgrade from the first release, the backup page and the runbook for a lost region.

It used a fresh clone and the binary from the package. Two shards of nine nodes and three controllers ran with TLS in a network namespace.
Each machine was an address and a directory with only the files that the guide gives it. The systemd units, `ssh`, `apt` and the user `cascade` were not tried.

## What failed

| step | what happened | change |
|---|---|---|
| `status` or a write right after `bootstrap` | Every shard was unavailable, and the write got `CLUSTERDOWN`. | `bootstrap` waits. |
| `init` for new controllers' certificates | It did not say which it had issued, and told the operator to bootstrap the running cluster. | It names them instead. |
| `recover-store --dir /etc/cascade` after a restore | It was refused: no server has an operator's password. | The guide and the command's hint name the operator. |
| `verify` right after that | It failed, because the relays and readers were installing snapshots. | The guide waits for a healthy status. |
| `remove-node` with a mistyped name | It succeeded. | It is refused. |
| `recover-store` after `remove-node` | Three removed nodes became members again, and nothing said so. | It names them in a warning. |
| Moving all three controllers, one at a time | The nodes knew no current address of the store. A re-parent hung, and the rolling restart was then refused. | The runbook has a rolling restart after each move. |

Reading found more. A restore as root leaves files that the unit's user cannot open, a rollback needs the new build on the operator's machine,
the package lacked the changelog, and the runbook never moved the controllers home.

## Options

| problem | option | verdict |
|---|---|---|
| Early return from `bootstrap` | Wait in the operation | Rejected: nodes may be started later, and eight shards at a time would each wait for an election. |
| | Wait in the command for writable shards | Not enough. The next status still showed the first poll of the controllers, with all three not ready. |
| | Wait for both, for at most 10 s, and then warn | Chosen. |
| Unknown node | Remember removed ids, and accept those | Keeps a repetition successful, but adds stored state that a recovery loses. |
| | Refuse it, as `remove-host` does | Chosen. `--id` makes a script's repetition safe. |
| Removed node in the cluster file | Leave out each node that does not replicate | Rejected: it would revoke every member that is merely down. |
| | Name those nodes | Chosen. Without a primary nothing streams, so the warning then names nearly all. |

## Left open

Between the loss of the store and `recover-store`, status calls a shard unavailable although its primary commits. It also calls
a shard healthy whose nodes cannot reach the store.
