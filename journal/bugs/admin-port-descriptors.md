# Idle connections to the admin port made a node exit

**Found** by a tester, which is a model. With a limit of 256 open files, 300 TLS connections that sent half a request ended four or five of five voters with `too many open files`.

**Cause.** Only the client port had a limit on connections, and the admin server had no read timeout. The peer port and the controller's API had no limit either.

**Fix.** Every TLS listener of package `network` bounds the connections that have proved no certificate, and closes the oldest. Refusing the newest would have let the same flood lock out controllers.

**Rejected.** `tls.Config.VerifyConnection` runs before the client has proved its private key, so anyone could pass it with a certificate that a node had shown. The listener waits for the end of the handshake.

**Test.** `TestCallersWithoutCertificateHoldBoundedConnections` fails without the fix.

**Cost.** One goroutine for each handshake.

**The etcd listeners** had no bound either, and `embed.StartEtcd` accepts no listener from its caller. A TCP proxy in front could not see the end of a handshake, and one that ended TLS
would hide the caller's certificate from the authorizer. With TLS, the member now starts without listeners, and the controller serves etcd's own handlers on two bounded ones.
`TestCallersWithoutCredentialsAreLimited` fails without that. If over 1,024 nodes are in a handshake with one member at once, the oldest must connect again.
