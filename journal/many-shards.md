# 64 shards that pay each other

## The questions for separate machines

One machine of 32 cores can run the traffic of about four shards at 40,000 payments/s. The cost of a payment between shards depends on the number of channels and on real packets,
and the elections depend on hosts that stall independently. These questions therefore need separate machines:

1. On 16 shards, as a rehearsal: do the scripts and the generators work, and what limits the build from before the speed work?
2. On 64 shards: where does a payment spend its time, does the fleet carry 40,000/s a shard beside release 0.5.0, and at which rate does it break?
3. On the same machines: what do re-parents, the loss of a zone, a stalled shard and twice the capacity do to it?
