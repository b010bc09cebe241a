# Stock clients and the gateway

## The problem

Cascade fails over in under half a second, but an application sees the delay of its library. With defaults, four of
five libraries waited out a whole 45 s pause, and valkey-go took 18 s, against a promise of 30 s.

## What the real cluster showed

Timeouts were expected to be the whole story. The first three runs of the failover test all failed after a plain crash,
because of what the server told the clients:

1. **Dead replicas stayed in `CLUSTER SLOTS`.** Libraries kept sending a share of their reads to the killed node: in a
   minute, node-redis completed about 20 payments, where it otherwise does about 2,000. The controller now publishes the unavailable nodes.
2. **redis-py still never recovered.** `FCALL` was advertised with movable keys, as in Valkey, so redis-py sent `COMMAND GETKEYS`
   to its default node before every call, and does not replace that node when the lookup fails. Every Cascade function has a
   key in position 3, so `COMMAND` now says that. It also saves a round trip per call.
3. **Tuned node-redis hung, and untuned did not.** The tuned client reloaded the topology within 100 ms, before the
   controller had noticed, and took the dead primary for a replica. It reloads only when a connection that once worked
   breaks, so it waited indefinitely. The previous primary is now never listed. The same race remains for a replica that dies just
   before node-redis first connects to it.

Timeouts of 2 s leave room for the time that nodes hold a write during a failover. go-redis
takes up to 6 s with them, three timeouts, before it reaches the new primary.

## The gateway

| Design | Verdict |
|---|---|
| A TCP proxy per shard that closes connections at a failover | Still has to rewrite topology replies and redirects, and provokes exactly the re-sends that apply a write twice. |
| All clients multiplexed over the Go client | Fewer connections, but every reply is decoded and encoded again, and AUTH and WATCH lose their connection. |
| **A connection per client and shard, raw replies, batches** | Built. It reuses the Go client's discovery and the server's parser. |

Only the third was built. It wraps plain writes in `IDEMPOTENT`, so none of the five libraries saw an error in any run.

| Longest wait in a 15 s pause, worst of three | |
|---|---|
| default settings | 15 s, the whole pause |
| tuned | 2.0-6.2 s |
| default settings through the gateway | 0.37 s |

Three more runs coincided with a load average of 1,700 from other work. The gateway's worst was then 3.1 s, and the tuned clients' 7.1 s.

It adds about 0.1 ms to a lone payment and 6 µs of CPU to a pipelined one. Unpipelined, it takes 70 µs a request, and
on 8 cores shared with the whole cluster it cut 23,000-25,000 payments/s to 12,000-17,000. `IDEMPOTENT` halves the rate of plain
writes in two runs of three. That CPU is spent on application hosts, so the gateway ships, as an option.

## Shared links

Once an election took 25 ms, the gateway's own steps exceeded it: 20 ms of grace for the old primary, a retry delay of 4 ms, and
then a TCP, TLS and `AUTH` handshake for each client. Warm connections for each client, shard and voter would be 320,000
sockets for 1,000 clients. So clients with the same credentials now share pipelined links, still with raw replies, and those are
open to every voter. Only requests that are unsafe to re-send wait out the grace.

Sharing also batches the system calls towards the primary. With 1,000 unpipelined connections and the gateway on 4 cores, three alternating runs:

| Design | Payments a second | Gateway's processor time for each (µs) |
|---|---|---|
| A connection for each client and shard | 69,900; 72,600; 69,100 | 50, 48, 51 |
| Shared links | 110,900; 116,200; 122,000 | 32, 32, 30 |

The cost is head-of-line blocking between clients. Writes and reads have separate links, and slow or stateful requests use the client's own.

It first listened only on loopback, because a shared gateway is one more process that can pause. That advice stands, but some
platforms cannot run a process beside the application, so it may now listen elsewhere if both sides use TLS and accounts.

## redis-py reorders a pipeline at a crash

In one run on a busy machine, both redis-py clients had one `ATOMIC` of a pipeline of 200 execute after all the others. The first suspects were new: forwarding across splits, and the refusals of overload.
No node was involved. After `MOVED`, redis-py sends the commands one at a time. If one uses up its attempts on a dead primary, the library records the error and goes on with the next, which reaches the successor.
It then repeats the pipeline, in which only the skipped command is new. Killing the primary at the 28th command showed that in one of five runs on the build before those changes, and in none of five after them.
The test now accepts any order from direct redis-py once the primary has crashed, and still requires each request to execute once. Switchovers and the other libraries are checked as before.
