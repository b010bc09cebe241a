# Bounding a gateway's connections to a node

**Problem.** A client that had once sent a range read or a `WATCH` kept a connection of its own to the primary until it left, and 16 of those for each shard connected to every voter. A tester (a model) ran 40 gateways against `max_connections: 800`, the ratio of 1,000 hosts to the default.
With 30 clients on each, 82 of 1,200 reads failed and the primary changed 4 times in 14 s, because a full primary handed over to a voter that the same clients then filled.

**Range reads, large requests and deep pipelines** now borrow one of 12 connections for as long as they have requests in flight. A borrower stops sending while others wait, so an endless pipeline cannot keep its loan.
A reply on any lent connection restarts the timeouts of those that wait, because the shard is not silent. Lent connections have no standbys, so they need a handshake at a failover.

| Option for a busy pool | Verdict |
|---|---|
| Share the least busy connection | A slow reader's back-pressure would stop the others on it. Without back-pressure, memory is unbounded. |
| Wait for a loan | Chosen. A stalled reader holds a quarter of the budget before it blocks its connection, so two of them cause memory pressure and are disconnected. |

**Watches** cannot borrow: a watch lasts for the application's think time, or forever.

| Option | Verdict |
|---|---|
| Wait for a free connection | 13 open watches of one thread deadlock. |
| Take the connection of an idle watch, and abort its transaction | With more watchers than connections and a think time above the idle time, no transaction ever commits. |
| Numbered watch sets on one connection | The node must free them when a client leaves the gateway. |
| A token | Chosen. The primary's watch table already maps a key to the GTID since which it is unchanged, so a watch is only a GTID and the hashes of its keys. `CASCADE.WATCH` returns those, and `CASCADE.REQUIRE` brings them back. |

The token also removed the tie between a watch and one attempt of a stream from package `routing`, and a watch now survives a lost connection to the primary. It costs a round trip when `WATCH` and `EXEC` are in one pipeline, and needs nodes of 0.5.0.

**The handover.** A full primary counts the connections that would follow the role: those of gateways, and those that have sent it a request for the primary. If they are half of its limit, it only warns.

**Result.** With 40 gateways of 80 clients against `max_connections: 800`, where each client holds a watch and alternates range reads and payments, no request failed and no watch was aborted (one run).
`TestPooledClientsOfGatewaysDoNotFillThePrimary` is that at a tenth of the size, and fails without the bound.

**Other tests.** `TestConnectionsToNodesAreBoundedWhateverClientsSend`, `TestEndlessPipelinesDoNotKeepTheirUpstreams`, `TestFullPrimaryNeedsHandoverOnlyForConnectionsThatWouldStay`.
