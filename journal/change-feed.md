# The change feed

## Problem

Nothing could follow the ledger. A feed must have no gap or repeat across failovers, must cost the commit path nothing
however slow its consumer is, and must carry three times the peak of 40,000 payments/s.

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

| question | options | choice |
|---|---|---|
| Transport | A pushed stream, or batches that the consumer pulls. | Pull. A pushed stream needs a queue or a cursor for each consumer, and stock RESP2 clients cannot read one. A pull is an ordinary command under the existing memory budget and scheduler. It costs a round trip for each 1 MiB. |
| State | A log cursor for each connection, or a seek for each request. | Seek. An idle cursor keeps a purged segment's file open. A segment of an earlier process had no seek points, so each request would have scanned up to 32 MiB; a scan now leaves them behind. |
| Encoding | Raw frames that the client decodes, or JSON from the node. | JSON. Frames are half the size, but would make the storage encoding a public format, and other languages would have no decoder. |
| Binary values | Replacement characters, an object in place of the string, or a second field. | A second field, `NAME_base64`. It loses nothing, and a typed consumer always finds a string. |
| End without `--follow` | The replica's position, or the primary's. | The primary's, so that a write followed by `cascade changes` shows the write. |
| Purged tokens | An error, or the backup archive. | An error. Nodes have no credentials for the archive. |

## Wrong guess

A write set seemed to name every key that it changes. It did not: members are stored under a collection's id, and the
header that maps the id to the key was written only if the count changed. An `HSET` of an existing field had no key. The
header is now always written, which older builds apply as any other write.

## Checking

The promise checker follows the feed on every node, deposed primaries included, and with one consumer that changes
nodes after every four requests. It compares each with the history that it reads back at the end.

## Speed

The first version met the target, so nothing was tuned. In three runs of `BenchmarkFeed`, every interface followed
120,000 payments/s, and read a backlog at 267,000 to 312,000 a second undecoded and 183,000 to 199,000 decoded. JSON
decoding on one goroutine bounds the iterator. All of that is on loopback: one reply for each round trip would allow
only about 30,000 a second over 70 ms, by calculation.
