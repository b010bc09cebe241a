# Executing commands

Figures are from a shared 32-core AMD EPYC virtual machine; repeated runs differ by up to 30%.

## The problem

One goroutine executes every write of a shard. At 200,000 payments/s it has 5 µs for each, so whatever else it does,
for any command, comes out of the payment path.

## TRANSFER

Lookup, validation, the slot check and the encoding of the record's terms run on the connection's goroutine.

| Stage | Time | Allocations |
|---|---|---|
| parse RESP (`BenchmarkReadTransfer`) | 290-420 ns | 0 |
| prepare (`BenchmarkPrepareTransfer`) | 140-180 ns | 0 |
| execute, without the overlay (`BenchmarkExecuteTransfer`) | 240-300 ns | 0 |

A payment with a 100-byte memo makes a write set of 210 bytes. Account names omit the prefix that they share with the
payment key. The encoding is canonical, so telling a duplicate from a conflict is one byte comparison. Balances stay
decimal strings: a binary form would save about two bytes and need a second string type in every command.

**Did the other data types slow it down?** They arrived in the same commit, so there is no earlier version. Instead the
three things that they add to its execution (the reply and write set limits, and the WATCH check) were removed in a
scratch build. Five alternating runs on a busier machine: 402-507 ns without them (median 419), 376-427 ns with them
(median 411). There is no measurable cost until a key is watched; then it is 463-506 ns.

## WATCH

| Option | Verdict |
|---|---|
| Compare values at EXEC | Wrong. If a key goes from A to B and back, a read between WATCH and EXEC has seen B. |
| A version in every value | Adds bytes to every payment, and is still wrong for a key that is created and deleted. |
| Watchers registered per key, as in Valkey | Needs a release on every path by which a connection ends, and a lock between goroutines. |
| **A table from key hash to GTID, from which a write deletes** | Chosen. Losing an entry only aborts, so nothing is ever released, and only the executor touches it. |

The first three were rejected on paper. Entries of keys that are never written again stay until the table fills, so
after the first WATCH a payment usually pays the 80 ns above.

## Collections

Each member is an element under a collection id: the creating sequence and a counter. Prefixing elements with the user's
key was the obvious layout, but then the overlay must hide a deleted range from a collection that is created again under
the same name. Ids are never reused, so a range deletion only goes into the write set.

Members are ordered by a 32-bit hash, which gives HSCAN a stateless integer cursor. There is no rank index, since it
would make each write touch O(log n) elements; a request may visit 100,000 elements instead.

At first, element reads ran on the executor, and ZADD reached 31,000-48,000/s where SET reached 94,000-110,000/s.
`Call.ListElementKeys` now lets the connection's goroutine prefetch them. By itself, in three alternating runs with a whole
cluster and the load on 8 cores:

| Requests/s | Before | After |
|---|---|---|
| ZADD | 36,500; 46,700; 41,700 | 45,000; 50,400; 45,100 |
| IDEMPOTENT INCR | 52,100; 67,900; 65,500 | 59,700; 70,200; 76,100 |
| TRANSFER | 52,200; 63,100; 60,700 | 56,200; 56,900; 60,500 |

The gain was smaller than the guessed factor of two, probably because all cores were busy and the data was cached.
Data on disk was not measured.

## IDEMPOTENT

The difficulty is reclaiming records in a database without expiry.

| Option | Verdict |
|---|---|
| A key per request, which the client deletes | Doubles the writes, leaks when a client dies, and a delayed duplicate after the deletion executes again. |
| The last sequence number per client session | Sessions leak in the same way, and stock libraries have no sessions. |
| **Records ordered by the client's issue time, and a stored horizon** | Chosen. One range deletion a minute; a request below the horizon is refused. |

The horizon follows the earlier of the client's and the server's clock. With the server's alone, one clock jump would
move it into the future and refuse every write until then.

## Comparison with Valkey

The first run of the differential test found two differences. Scores switch to scientific notation by the number of
digits, not by magnitude as guessed (`1.234e-5`, but `12345678901234567000`); that now matches. HSCAN on an absent key
ignores invalid options; Cascade still refuses them.

Of 500 further seeds of 2,000 requests, 486 matched byte for byte. Thirteen differ in one score, which Valkey prints as
`10003999999999999000000` and Cascade as the shorter `1.0004e+22`. In one, Valkey incremented a string that Cascade
refuses as a float, by all appearances hexadecimal. Both are documented and left.

Parsing a 1 MiB value allocated 7.4 MB per SET in the server. Doubling the buffer brought that to 5.3 MB, and the time
from 0.89 to 0.49 ms (one run each). Reading straight into the request failed the server's memory bound, which is
charged after each read of 16 KiB, and was dropped.
