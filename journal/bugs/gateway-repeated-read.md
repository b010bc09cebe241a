# Reads went back in time at the gateway's memory limit

Found by a tester (a model). The length of an append-only value fell.

**Cause.** A read without memory was repeated, and later reads kept their older replies.

**Fix.** The later reads are repeated too, in order.

**Test.** `TestReadsKeepTheirOrderAtTheMemoryLimit`, seen to fail without the fix. The tester's case now holds on real processes.
