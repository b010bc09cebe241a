# Finding a donor among silent nodes

**Problem.** A voter with damaged storage asked the donors in turn, with a timeout that doubled in each pass. A tester (a model) measured 46 s without writes with 8 nodes, and 110 s with 29.

| option | result |
|---|---|
| Ask all for an export at once | Rejected: each export flushes a donor and takes one of its two slots, and the fastest may be the primary or in another region. |
| Start the next export after a delay | Rejected alone: 28 silent nodes cost 28 delays. |
| Probe all at once, and ask the best that answers | Chosen. An available donor waits 2 s for better ones. The same scenario with 8 nodes took 5.8 s. |

A donor with a frozen disk answers the probe, so an export that has taken 4 s lets two more start, and goes on itself for up to a minute.

A search of all loops over peers found four more that asked in turn: the voters' backup progress, `hold-format`, a controller's probe of its peers, and its joining. `inspect --shard` needs every node, and stays sequential.
