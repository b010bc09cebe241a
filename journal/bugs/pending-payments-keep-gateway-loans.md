# Payments that waited for a slow shard kept the gateway's borrowed connections

**Found by** a tester, which is a model. While 100 clients pipelined a payment to a slow shard and a `STATEMENT`, another's read of the healthy shard took 3 s.

**Cause.** A loan lasted until the final reply, although the connection owed nothing in order.

**Fix.** A payment leaves the loan with its provisional reply. It keeps the connection open until its final reply, which is matched by id.

**Test.** `TestPendingPaymentKeepsNoLoan`.

**Cost.** If the next borrower does not read its replies, the final reply can be late, and the payment is then answered with `pending`.
