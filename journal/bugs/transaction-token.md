# A transaction's token preceded its own writes

**Found by** two testers (models), without a fault: 20 of 20 reads with the token missed the write.

**Cause.** `WITHGTID` chose its token by what the transaction had written so far. Around a write that changed nothing, it gave the previous sequence.

**Fix.** `EXEC` replaces such tokens after its last command. Taking a sequence for every transaction with `WITHGTID` would have made those that write nothing commit a frame.

**Test.** `testdata/transaction_tokens.txt` in `internal/serving/command`. Both testers' scripts pass.

**Cost.** The reply of such a transaction is copied once.
