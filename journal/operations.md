# Operations as pure stages

## Problem

Every operator command has to be previewed, refused when unsafe, idempotent, and resumed after a controller's death. Written once per
command, each of those four would be a separate code path that could disagree with the others.

## Design

A command is a list of stages for each shard. A stage is a pure edit of the layout, an optional choice of successor, and a condition
on what the nodes report. The preview and the refusal run the stages on a model in which nodes comply at once; the leader runs the same
stages against the store. Resuming is running them again. The only state is the epoch at planning, which keeps a switchover from
happening twice; the primary also refuses a request for another epoch.

Considered and not built:

- **Running an operation on the controller that accepted it.** It saves the 2 s election after a leader's death, but needs ownership
  and takeover per operation, and has no fleet-wide limit.
- **Locks per shard.** A day-long `add-node` would block every re-parent. Each edit is a compare-and-swap that repeats the safety
  check, and a stage that finds its edit undone fails as superseded, so two operations cannot fight.
- **An etcd lease for the leader.** etcd extends leases when its own leader changes, which is the case that matters.

## The tree

Parents are ranked in tiers, and a node moves only if its parent failed (3 s) or a better tier has been stable (10 s). Load is evened
out only on request. A property test interleaves requests, failures and failovers, and checks after each that the tree is acyclic, that
a second repair changes nothing, and that no accepted request stops writes.

## What went wrong

- **A fixed 700 ms wait for a node's status.** It kept `status` under a second, but at 256 shards on a busy machine the controller took
  longer than that to read its own answers, called healthy voters unreachable, and refused a safe drain on 62 shards (1 run in 4). The
  wait now ends 600 ms after the last answer from any node. Three of three runs passed afterwards, with `status` taking up to 2.3 s; at 64
  shards it takes 0.07 to 0.41 s, and 0.76 s when a node has just fallen silent.
- **Readers were spread by load, with the zone as a tie-break.** Half of them ended under the relay of the other zone, which was seen on the
  web page. Zone first would instead put every reader of a one-zone region on one relay. A relay of the reader's zone now counts as empty
  until it has its share.
- **Forced failover retried forever.** Planning cleared the old record before taking its revision, so the swap could only create. The unit
  tests used a lost store, where the revision is 0 anyway; the end-to-end tests with a live and a restored store found it.
- **The ack set just after a switchover.** A slower voter joins it a few milliseconds late, and a drain issued at once saw too few voters.
  A voter that is current with the primary now counts.
- **Dead replicas stayed in `CLUSTER SLOTS`,** and stock clients spent seconds on each read sent to one. The leader now publishes them.
- **A wrong expectation.** Rebalancing 32/32/0 primaries was expected to take 21 switchovers and takes 22: the extra primary belongs in a
  zone with two hosts, not the one with a single host.
- **A test that demanded no re-sent payment** in a switchover failed. The Go client cancels its attempts on the old primary as soon as it
  learns of a new one and re-sends them under the same key. The tests check that no payment fails and that every balance is exact.
- **256 simulated shards on two shared cores** failed twice, once on the test's deadline and once on the client's 15 s timeout: three
  controllers and 7,424 nodes had those cores between them. That size now runs only with eight cores or more.
- **A test read the audit log too early,** 0.7 s after a node reported an event that is collected once a second. It now waits for it.

## Recovery

Store recovery and forced failover are one procedure: make every reachable node adopt a new store identity, which ends any primary's
epoch, and then write a record that names the most advanced log and let an ordinary failover finish. The controller has no second way to
choose or establish a primary. In the end-to-end test the slowest payment across a lost store, its recovery and a further failover took
0.93 s.

Two hazards shaped it. A lost store may come back with its controllers, which must not fence the recovered nodes back: a controller
fences only a node whose epochs are all below its own store's recovery epoch. And a node restored from a backup takes its incarnation only
after the record exists, so the controller rebinds the record to it if its log is unchanged.

## One definition, and one runner

**Problem.** Eight files of the planner and the controller branched on an operation's kind, so a new operation meant finding them all. The simulator had its
own loop over stages, which sent a switchover and never saw its result. No seed ran the rules for a refused or failed switchover, and the controller told them apart by the error's text.

| part | options | choice |
|---|---|---|
| What a kind does | An interface with a type for each kind; one table of functions and flags. | The table, `planner.operations`. Twenty kinds share fifteen definitions, and most have one function. |
| Validation | Move it into that table; leave it in `adminapi`. | Leave it. The command line validates a request before it sends it, and `adminapi` cannot import the planner. It is one table there already. |
| Selecting shards | A function for each kind; one function. | One. It depends on the request's fields and not on its kind. |
| Running a step | A pure function of the stored step; a state machine with a little memory. | `StageRunner`. The last switchover's result and whether one has failed are not stored, and storing them would change the store's format for no gain: a new leader runs the stages again. |
| Bootstrap, verify and recovery | Make them stages; keep them as procedures. | Procedures. They are sequences of requests to many nodes. The simulator still has its own I/O for a recovery, around the planner's decisions. |

An unstarted switchover now has status 412. The comparison of text stays for the nodes of 0.4.0, whose primaries a rolling upgrade must drain.
The change is not a pure move: the simulator's switchovers now wait for their results, so traces of operation seeds differ. 600 seeds passed before it landed.
