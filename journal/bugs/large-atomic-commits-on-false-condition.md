# A large ATOMIC committed although its condition had become false

**Found by** two testers, which are models, without any fault. An `ATOMIC` with `MEMBEREQ hold status held`, a `TRANSFER` of the held amount and a write of 840 kB got `ok`. No state allows that: the condition saw a live hold, and the payment an ended one.

**Cause.** A large request is precomputed on a snapshot while its keys are locked. A timeout, a settlement and an expiry change a record without a write to its key, so no lock stops them, and staging keeps the window open for up to 1.5 s.

**Fix.** Before it precomputes a transaction that writes, `excludeDerivedReads` reads each key. Every command with a payment record or a digest among its keys, every command of accounts, and whatever shares keys with those runs at the commit instead.
A lone command stays precomputed, since it takes effect at its snapshot. A flag in `readValue` was the other option, but it needs a second run once the first has linked further commands.

**Test.** `TestLargeTransactionSeesTimeoutOfHold`, which the mutant `state-precomputed` fails.

**Cost.** A large transaction reads each key once more, in the background. Its commands on payment records now count towards the executor's limit of 1 s.
