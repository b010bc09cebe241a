# Standby controllers

**Problem.** The loss of the home region took the controllers and their store with it. The runbook then edited the cluster file, issued certificates with the authority's key,
and restarted every survivor, because a node reads the store's addresses and the controllers' identities only at its start. For 64 shards that is 1,536 processes, in an emergency.

| option | verdict |
|---|---|
| One store over three regions | Right for `region_majority`, where it is what we advise. With two regions it cannot survive both losses, and every store write would cross 70 ms. |
| Standby members as etcd learners, promoted with `--force-new-cluster` | Keeps the audit log, drains and pins. But the result is an old copy of the store by an unknown amount, which is the case that the recovery trusts least. It also rewrites etcd's membership outside its protocol. Not built. |
| A separate, empty store in each standby region | Built. The nodes hold all that matters, so `recover-store` already rebuilds an empty store, and its fences have been in the simulator all along. The price is the audit log, drains and pins, as in the manual runbook. |

**How a node finds the new store.** The first idea was a term for controller groups, saved on each node and spread by its own message. That is a second authority beside the store identity, and the two could disagree after a crash between their saves.
So the group's name is part of the store identity. A controller that makes a node adopt a store thereby tells it where that store is, in the same durable write. No safety rule changed.

A node with an empty disk has no identity. Trying the groups in turn would leave it on a returned home store that is empty. The leader in charge makes it adopt the store instead.

**Who answers operators.** A returned home controller has a plausible old store. Each group therefore derives from its polls which group the nodes follow, and the others answer with an error on which clients go on.
Counting nodes was wrong: five returned voters outnumber three survivors until they are fenced, and the group that would fence them would stand down. Each shard now has one vote, by its node with the latest generation or rebuild.
This only routes requests. A group that is wrong about it is an old store, which the nodes refuse as before.

**Moving the control back** needed no new operation: it is `recover-store --region home`, which rebuilds the records from working primaries. One check was missing. A standby's second failover starts from an old store,
in which the survivors may be readers, and only a voter could contradict a record. Now any node that follows a later store of another group does.

**Measured** on real processes with TLS, on a machine at load 50, from the command to its end: 8.0 and 8.6 s for one shard, and 9.9 s for two. The return of the control took 0.1 s, under payments.

**A missing guard.** A tester (a model) named the wrong region as stopped on a healthy cluster. No primary moved, but the standby took the control with its empty store, and a drain and the audit log were gone.
A takeover is now refused while every shard has a primary, or while the group in charge has a working store.

**A wrong guess.** We believed that an old voter which fences itself takes the new store's identity. It takes a placeholder, and waits for a controller. That placeholder read as the home group, in the latest generation.
So when the old voters' ids sorted first, the standby stood down as home returned, and nobody fenced them properly: operators were locked out until a `recover-store`. Our own test passed only because its readers sorted first.
A working primary's store now decides, and a placeholder counts for nothing.
