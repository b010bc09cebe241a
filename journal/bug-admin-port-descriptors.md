# Idle connections to the admin port made a node exit

**Found** by a tester, which is a model. With a limit of 256 open files, 300 TLS connections that sent half a request ended four or five of five voters with `too many open files`.

**Cause.** Only the client port had a limit on connections, and the admin server had no read timeout. The peer port and the controller's API had no limit either.

**Fix.** Every TLS listener of package `network` bounds the connections that have proved no certificate, and closes the oldest. Refusing the newest would have let the same flood lock out controllers.

**Rejected.** `tls.Config.VerifyConnection` runs before the client has proved its private key, so anyone could pass it with a certificate that a node had shown. The listener waits for the end of the handshake.

**Test.** `TestCallersWithoutCertificateHoldBoundedConnections` fails without the fix.

**Cost.** One goroutine for each handshake. The embedded etcd member opens its own listeners, which have no such bound.

**The etcd listeners** were left so. By etcd's source, they close a connection that has proved no certificate after 10 s, so holding the packaged unit's
1,048,576 descriptors takes 100,000 new connections a second, and shards work without controllers. `embed.StartEtcd` accepts no listener from its caller. A TCP proxy in
front could not see the end of a handshake, and one that ended TLS would hide the caller's certificate from the authorizer.
