# TLS, accounts and the cluster file

## Certificate reload

The options were SIGHUP, a file watcher, and checking the files at each handshake. The last needs no goroutine
and no operator step, and etcd treats its own certificate the same way. Three `stat` calls are negligible beside a 1.7 ms
handshake. A certificate and its key cannot be replaced atomically together, so a pair that does not match leaves
the previous one in use.

## Monitoring must not hold a certificate

The first version required a client certificate for a node's whole admin listener. Writing the Prometheus example
showed the flaw: the scraper would have held a credential that also fetches snapshots and writes to the store.
A certificate with a restricted key usage was considered, but needs custom verification. The listener now asks
for a certificate without requiring one. Health is open, metrics take a viewer's password, and the rest needs the certificate.

## What TLS costs

Three alternating pairs of runs at 40,000 payments/s could not resolve it: the primary used 0.95-1.29 cores without
TLS and 0.77-1.38 with it. The run with the least CPU had the worst latency, probably because a slow disk made
larger batches. A microbenchmark gave the answer: 22-31 µs more per 32 KiB over both ends, and 1.6 ms more per
connection. Bytes are cheap. Handshakes are what a failover with many client connections pays for.

## Errors in the cluster file

The YAML library's strict mode names Go types and lines, but not keys, truncates `1.5` to 1 and reads `010` as 8.
So a small walker pairs the YAML tree with the struct, and leaves only scalars to the library. Of 30 mechanical
variants of a valid file (encodings, line endings, quoting and the like), 22 were accepted and 8 refused. Three
refusals needed a change: quoted numbers are now accepted, a missing key says that it is missing, and a syntax
error mentions white space as a likely cause.

## Failed logins across connections

A limit stops guessing only if it refuses the right password too. A node sees all clients of a gateway at one address, and a gateway logs in again at each failover. So a limit for each address, or each address and
account, would let one client with an outdated password lock out a payment service at its next failover. It was not built: the generated passwords cannot be guessed.
