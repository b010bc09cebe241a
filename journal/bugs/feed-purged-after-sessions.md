# A consumer that had missed nothing could get PURGED

**Found by** a reviewer (a model), by reading.

**Cause.** Session records had no line. If they alone outlasted the log, the token of a consumer's last line left it.

**Fix.** A session record whose sequence is a multiple of 256 has an empty line, on every replica alike.
In the same code, another shard's token got `ERR`, and now gets `BADTOKEN`.

**Tests.** `TestReadOmitsABoundedNumberOfSessionRecords` and `TestTokenOfAnotherShardIsBadToken`.

**Cost.** Consumers see those empty lines.
