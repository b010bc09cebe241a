# Import and export

A model that tried the product as a new user could not bring in history: it invented new ids and replayed the money, with 7.9 million commands for 2 million rows.
Under load, 20 of 20 sums of all balances were off by what was in transit, and no command gave one state with a token to continue from.

## Import

**History moves no money.** Replaying it needs every old payment, and overdrafts in between. So an account gets its balance at once, and each line states its own `balance_after`, which the
importer computes backwards in a first pass. What the lines do not explain, such as payments before `payment_retention`, is stored as a gap. `BALANCE AT` answers `EXPIRED` there instead of a guess.

| How a second run resumes | Verdict |
|---|---|
| A checkpoint file | Not built. It can disagree with the cluster after a forced failover, and it needs a barrier across all lanes. |
| A line number in each account | Not built. A corrected file shifts the numbers, and lines would be skipped or doubled without an error. |
| The payment's record on the payer's side, and a copy under the same id on the payee's | Chosen. The payee needs the memo anyway. A resumed run sends everything again, at about the rate of the first. |

**Invalid rows stop the import before its first write.** Going on looked friendlier. But a statement only grows at its end, so a corrected row could not be added later, and
its absence shifts every earlier balance of its two accounts. Rows that only the cluster can refuse still count for those balances, so they stop nothing.

**Nothing with two readings is guessed.** `12.00`, `1,200`, a time without a zone and `01/02/2027` each need an option. Of 161 rewritten forms of three sample files, two gave another result without an error:
`eur` and `EUR.` beside `EUR` became further currencies. Those are now refused. Lines that end in CR alone were refused, and are now read.
A tester, also a model, then found five more silent misreads. The worst: empty fields at the end of a row were dropped before they were counted, so an unquoted `1,234.50` before an empty memo became 1.00.
The others were a truncated row, a row of totals, a payment's own currency column, and the hour that a local clock shows twice. Each is now an invalid row.

| Step, for a million payments of which one account gets half | Rows a second | Machine |
|---|---|---|
| 16 lanes for each shard, each with one batch of 500 in flight | 62,000, 64,000, 64,000 | idle |
| The same, in a later run | 41,000 | busy |
| A lane sends its whole backlog | 61,000 | busy |
| The node reads a group's keys together, as for payments | 57,000, 95,000 | busy |
| The same | 101,000, 97,000, 101,000 | idle |

The first guess was that parsing limited the rate, so it became parallel before the first row above. The limit was the busiest account, whose lines must stay in order, with one round trip for each 500.
The node treats these requests as expensive ones, so live payments go first. The importer takes about 18 µs of processor time a row. Reading the file is serial, so the rate cannot grow with the shards for long; that was not measured.

### Blocked accounts

Until its history is complete, an account cannot tell the retry of an old payment from a new one.

| Option | Verdict |
|---|---|
| Freeze it | Not built. `FROZEN` is a stored decline, so the retry of a paid payment would be reported as unpaid for good. It would also overwrite a real freeze. |
| Store the records before the accounts | Not built. A payment that overtakes its record gets a final `NOACCOUNT`, during the whole import. |
| Two flags, and a refusal of debits that stores nothing | Chosen. A credit is declined, because a delivery that waits holds up its whole channel. |

The accounts are unblocked in two passes, credits first. With one, a waiting payment would be declined whenever its payer was released before its payee.
The block also says whether `BALANCE AT` may answer. Answering `STALE` until the first payment was rejected, because a dormant account would never answer. Sealing a history for good would end imports in two steps, so a later one needs `--amend-history`.

A row whose amount, time or accounts are unreadable cannot be skipped. A mark for "unknown before this time" would have made `BALANCE AT` right, but each earlier line of a statement must state some balance.

### Both sides or neither

| Option | Verdict |
|---|---|
| The payee's line waits for the payer's reply | Not built. An account's lines are ordered, so each credit would cost its lane a round trip. |
| Delete the stored side after a refusal | Not built. It could delete a payment of an earlier import whose other side has only expired, and the feed would show it. |
| A pass that asks first | Chosen. The block keeps the answer true. A payee that this run has opened can refuse only what the payer does, so it is not asked. |

Half a million payments among 7,500 accounts, alternately with release 0.5.0. The importer and three voters shared three cores of a busy machine, on tmpfs.

| Seconds | 0.5.0 | With the blocks and the further pass |
|---|---|---|
| The import | 10.4, 10.2, 12.0 | 13.1, 13.6, 14.0 |
| The importer's user time | 7.8, 7.9, 8.2 | 12.5, 12.7, 12.7 |
| `--dry-run` | 0.65, 0.73, 0.63 | 0.82, 0.86, 1.10 |

Of 201 rewritten forms of three sample files, none was misread. Two ordinary forms are refused with their cause: exponents in a CSV amount, which a spreadsheet has rounded, and a key in another Unicode normalization.

## Export

| Option | Verdict |
|---|---|
| A snapshot on a replica of each shard | Not built. It pins memtables and files for hours, dies with its node, and the shards' snapshots still need a common cut. |
| `BALANCE AT` for every account | Not built. It lacks plain balances and tokens, and the two sides of a payment have their own times. |
| A scan, joined with the change feed from before it to after it | Chosen. Nodes keep nothing, and a failed replica costs one page. |

The first plan cut the feeds at one frame time, as a restore does. That fails on an idle shard, which has no later frame to show that none with an earlier time will come.
The cut is now closed by causality: for each credit whose debit no feed has shown, the payer's record gives the sequence up to which its feed must go on.

Two start tokens are needed for each shard. With one, a payment could be sent after its source's token and credited before its destination's, and would look pending for ever.
A payment that the scan finds pending has the same problem, so the export waits for its outcome, and fails if there is none within a minute.
