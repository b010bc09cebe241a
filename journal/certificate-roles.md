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
