# Where the time goes

## The question for separate machines

The production run was 14 to 18% late, and nobody had traced a late payment. One machine cannot run it: four shards with go-redis need about 40 cores, and loopback has neither a tunnel nor hosts that
withhold single processors. The question for 19 machines: in which phase does a payment spend its time, and in which does a late one?
