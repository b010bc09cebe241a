# Imported payments outlasted their retention

Found by a tester, which is a model. With the default ids and 90 days of retention, a payment of 2022 was stored.

**Cause.** Only the time horizon refused old payments, and it advances only under `uuidv7`.

**Fix.** The check before the first line compares the time with `payment_retention`. Refusing alone would let the payment's retry pay again, so the node stores the digest that an expired record leaves.

**Test.** `TestPaymentBeyondRetentionIsRefusedAndCannotPayAgain`.

**Cost.** A digest for each such row. A younger payment still ages from its import, as the manual now says.
