# The load generator of the many-shard run

## Problem

The first run on 64 shards used 16 copies of `cascade bench --cross-shard-percent`, and could not answer the questions that the targets ask.

- A batch was timed by its slowest payment. One slow destination thus made payments to the others late too.
- 1,024 workers for each shard held a batch each, so a slow destination delayed the sending of later payments.
- There were no fee legs or refusals, and payees were spread evenly over the shards.
- Up to 6 of the 16 generators missed their `--start`, and the run went on without them. Balances were checked in one run of three.
- Percentiles of 16 reports cannot be added up.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Who sends what | One numbered sequence from the seed. Payment `i` belongs to generator `i mod n` and payer shard `i mod s`. If `n` divides `s`, each generator has shards of its own without a second mode. | A workload for each generator, which makes the expected balances depend on their number. |
| Expected balances | Every scheduled payment is brought to its final result, so the balances are a function of the flags alone. Each generator replays all payments and compares its share of the accounts. | Sums or lists of exceptions, which must travel between machines. The price is that after a collapse the check must first send all that has failed. |
| The start | A barrier of keys in the cluster, whose values also carry the flags. A wrong marker can make a run fail, but cannot make a wrong balance pass. | Only a start time, which needs a generous guess. It remains for runs with faults. |
| The client | One call of the Go client for each payment, on a goroutine of its own. | Callbacks on `routing.Stream`. It would be cheaper, but the repetition of pending payments and the refusal of a backlog are in the client, and they are part of what is measured. It was not built. |
| Fee accounts | One on each shard. | One in all, as `ledger-design.md` shows it: 512,000 legs/s for one shard at the fleet's peak. It is `--single-fee-account`. |
| Tracing | Entries are sampled by their number in the channel, which both ends know. | Following a sampled debit, which needs an identifier in the messages. So there are two tables, and a slow payment cannot be matched with its entry. |

Only payments without an acknowledgement are repeated before the check, since a repetition of an acknowledged one would pay it again and hide its loss. The 0.5% of duplicates can hide the loss of their originals.

Zipf 0.99 over 1,000,000 payees gives the first 6.5% of all payments between shards. At 64 shards of 40,000/s that is about 130,000 further credits/s on one shard,
which the earlier, even spread never showed. `--uniform-payee-shards` keeps both loads comparable.

## What the generator costs

Two shards of three voters and the generator shared three cores of a busy machine. Each run sent 210,000 payments within shards at 30,000/s, and checked them.

| Workers | Processor time (s), three alternating runs | Per payment |
|---|---|---|
| Idle workers wait on one channel, first in, first out | 5.15, 5.51, 5.37 | 25.4 µs |
| Last in, first out; keys built on the stack | 5.50, 5.28, 4.86 | 24.8 µs |

The guess was that cold stacks and allocations were the cost. The difference is within the noise. The pool stayed, because it also lets the workers of a
backlog exit, and limits each payer shard by itself. The profile is flat: the client's calls take 48%, its connections 20%, and building payments 11%.

A backlog is the weak point. Each waiting payment needs a new goroutine, whose stack growth took 15% of a profile, and about 14 KB (2.9 GB for 209,000).
On separate machines with slower cores, a generator at 160,000/s used 4.6 to 5.9 of 8 cores, and sent up to 2 s late once the cluster had collapsed. That is not solved.
The report shows the delay and warns of it, and the remedy is more generators.

The first version waited for its last payments for the client's whole minute, and wrote nothing on SIGTERM, so the first collapse on separate machines left no report.
