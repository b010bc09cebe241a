# Roles for certificates

**Problem.** Any certificate of the cluster could do everything. Against the first release, the test that now guards this
(`TestCertificatePermitsOnlyItsPresentRole`) subscribed as a voter with another shard's reader certificate, was allowed every
write to etcd that it tried, and received a snapshot of the store.

| option | result |
|---|---|
| Put the role and shard in the certificate | Not built. `set-role` and a forced failover would need the authority's key in the middle of an incident, every cluster would need new certificates, and removal would need a revocation list. |
| etcd's own users and roles | Not built. Its permissions change by separate requests, so they cannot change atomically with a layout, and 1,856 users would have to be recreated after each store recovery. |
| Derive the role from the common name and the shard's layout | Chosen. The first release already wrote each process's id there, so old and new processes interoperate with the certificates that they have. |

etcd's check is a pair of gRPC interceptors that read the member's own copy of the layout. A member that lags applies an old role
for as long as it lags. A shard that the store lacks takes its members from the cluster file, without write access to the record,
so that nodes can watch an empty store.

A peer connection waits up to a second for its permission. Otherwise a node that hears of its own addition first would be
refused by its parent, and would look for another across a long link.

The check on the server's name was not in the fault report. It is needed because all nodes of a host share its address,
so any of them could have answered in place of a dead voter.

## Revoking by key

A removal revoked every certificate that started before the one of the id's next node. A tester (a model) used an authority that copies its own
`NotBefore` into each certificate, and the leaked one was valid again after `add-node`.

| option | verdict |
|---|---|
| Record the revoked key at the removal | A dead node reports no key, and the keys from before its renewals are unknown. |
| Order by `NotAfter` too | An authority can fix that field as well, and a leaked certificate may simply last longer. |
| List the keys with which the new node has answered | Chosen. It needs no property of the authority. The price is that such an id's renewal needs one poll of the controller before its new connections pass. |

The same tester found that `init --renew`, `remove-node` and `add-node` locked a running node out of the store: its open connections kept the
old certificate. Closing every connection at a reload would interrupt replication at each renewal. A connection now closes when it is refused,
and for the store only if the process has loaded another certificate since, because the store's write limit gives the same error.

The old test slept for a second so that two certificates had different times. Without that sleep it still failed, and showed a second fault:
the controller admitted the key in a status from before the removal. It now polls the node again after it has read the layout.
