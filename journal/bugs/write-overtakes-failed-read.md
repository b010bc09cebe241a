# The writes behind a failed read still ran

- **Found by:** the model that fixed the [order after a rejected write](pipeline-overtakes-rejected-write.md).
- **Symptom:** A pipeline's read got `OOM` or `IOERR`, and its later writes ran. The retry of the read then saw them.
- **Cause:** Only a rejected write extended to the rest of its pipeline. That was a choice, so that one oversized read fails no payment of other callers on a shared connection.
- **Fix:** A rejection extends to the later writes whatever the request was, on a node, in the gateway, a forwarding node and a batch of the Go client.
- **Test:** `TestNoWriteOvertakesFailedRead` in `executor` and `gateway`, and `TestNoWriteOvertakesOversizedRead`.
- **Cost:** Callers that share a connection must repeat the writes that were pipelined behind another caller's failed read.
- **Limit:** A forwarding node that has no memory for the primary's reply to a read replaces it by `OOM`. The later writes may have run by then.
