# One account delayed another by 9 s through the gateway's borrowed connections

**Found by** a tester, which is a model. Beside an account with slow range reads on 200 connections, another's `STATEMENT` took 9 s instead of 4 ms.

**Cause.** All accounts shared 12 loans for each shard, and one queue.

**Fix.** Each account has its own loans, as it has its own shared connections. Serving the accounts in rotation would still wait for a slow loan to end, and replace a connection at each turn.

**Test.** `TestAccountWaitsForNoLoanOfAnother`.

**Cost.** A gateway can keep 12 borrowed connections to a primary for each account, instead of 12 in all.
