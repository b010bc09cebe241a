# Idle connections to the admin port made a node exit

**Found** by a tester, which is a model. With a limit of 256 open files, 300 TLS connections that sent half a request ended four or five of five voters with `too many open files`.

**Cause.** Only the client port had a limit on connections, and the admin server had no read timeout. The peer port and the controller's API had no limit either.

**Fix.** Every TLS listener of package `network` bounds the connections that have proved no certificate, and closes the oldest. Refusing the newest would have let the same flood lock out controllers.

**Rejected.** `tls.Config.VerifyConnection` runs before the client has proved its private key, so anyone could pass it with a certificate that a node had shown. The listener waits for the end of the handshake.

**Test.** `TestCallersWithoutCertificateHoldBoundedConnections` fails without the fix.

**Cost.** One goroutine for each handshake. The embedded etcd member opens its own listeners, which have no such bound.
