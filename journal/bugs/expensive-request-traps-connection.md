# One expensive request slowed its connection for good

**Found by** a developer (a model) in the profiles of 16 shards on separate machines, where scans of the executor's second queue took a quarter of its time.

**Cause.** A connection's later requests follow an expensive one into that queue, which ran one group in each millisecond. A connection that many callers share filled it faster than that.

**Fix.** Only expensive groups are paced, and each connection has its own list.

**Test.** `TestPaymentsBehindExpensiveRequestAreNotPaced`. **Cost.** None is known.
