# Independent check

Each release was checked by a model that had written none of it. No person took part.

## Format version 5

Three models in turn listed the promises, and checked them on real processes with a recorder and a checker that import nothing of the product. Each read its predecessor's checker first.
48 clients, half of them through a gateway, sent payments, `ATOMIC`, holds, reads and retries. The clusters ran on three cores, mostly on tmpfs, and the tools are not in this repository.

| commit | what | requests | result |
|---|---|---|---|
| e13cca2d | Upgrades from 0.4.0 with a rollback and replacements; the stopped clusters and backups of all four releases, with every key compared; splits during the loss of regions; restores with payments in transit. Over 200 faults. | about 780,000 | held |
| 545e9b70 to c39e7467 | One whole upgrade, rollback, upgrade and restore; TLS, pipelines, damaged files, exports and an import; 97 half payments; both sides of a split forced back; lost stores; expiry; holds; 20,000 payments/s | about 990,000 | held |
| e573fc19 to 6f051bab | Racing elections, conflicting pipelines, six forced failovers with repairs, holds, expiry, lost stores, and an upgrade with a rollback | 12 runs | held |

The checker reported all 15 mutations of a record, and 622 violations after the restore of an old backup. The testers found three false sentences in the manual, which are corrected.
Once, a repeated `recover-store` called voters "restarted" that only its first attempt had restarted, while they were partitioned from each other. It then asks for consent, although nothing is lost.

Two checks were changed after they had failed. A retry of a request from 0.1.0 or 0.2.0 may have a later token. The 30 s within which writes resume start again while a stopped channel waits for its repair.
The third model found both wider than the manual, and narrowed them before its runs. Its test of holds fails on e13cca2d, which let a hold [last too long](holds.md) after a restart.
Not checked: 40,000 payments/s, the 100 ms of a re-parent, `max_staleness`, libraries other than go-redis, `MULTI`, full disks and `--allow-unshared`.

### New seeds found what the testers did not

CI runs the same 100 to 300 seeds of each cluster test. The guess was that those, with their mutants, covered the payments between shards. About 11,000 unused ones then failed 19 times:

| seeds | check | cause |
|---|---|---|
| 2 | `reply` | **Product:** [a repair kept the decline of a capture](bugs/capture-decline-without-payer.md). |
| 1 | `journal` | **Product:** [an old receipt counted as a present agreement](bugs/agreement-time-of-old-receipt.md), so a lost credit's journal expired. |
| 2 | `F4` | **Product:** `--allow-unshared` discarded shared frames that a reachable node had. Only one of the two was traced; both pass with the fix. |
| 3 | `P5` | **Product:** two candidates split the voters of a new shard. |
| 1 | `convergence` | **Product:** slow fsyncs kept an overtaken candidate running without end. |
| 1 | `convergence` | **Product, open:** a failed joint recovery blocks its split until an operator cancels it. |
| 3 | `H8` | Two were [the oracle's mistake](failovers-around-forks.md). The third preceded joint recoveries, and was not traced. |
| 2 | `exactly-once` | The checker: a deposed primary's credit stands beside a refund until the repair reverses it. |
| 2 | `durability` | The checker did not count the damaged log of a restarted voter, which had synced the frame. |
| 2 | `durability` | The checker asked a source that was itself a child without a commit. The second has the same message, and was not traced. |

A reviewer [read those changes of the checker](review-since-e13cca2d.md). 37,000 new seeds of one shard, and 10,000 with its operations, had passed at the same time. Unused seeds of the cluster tests are therefore the cheaper search.

After those fixes, 10,200 more seeds of all kinds failed three times, without a wrong result: [a clone's pongs](bugs/pong-for-clone.md), [a fork through a remote relay](bugs/fork-through-remote-relay.md), and a known bug of watermarks.
The rate of failures fell from 1 in 600 to 1 in 3,400, so more seeds will probably find more.

On commit c301a1b, the 100,000 seeds of one shard from 2600000000 had all passed; 4.8% were blocked and 2.6% ended early. Two of 30,000 seeds of `TestOperationSeeds` had failed before commit 5206680, which fixes one.

### As a new user

From a fresh clone on two busy cores, the demo passed after 3 minutes, most of it compilation. **`go test ./...` failed:** the simulator's package exceeded Go's default timeout of 10 minutes, and needed 15 by itself.
The README's command now has a longer timeout. Fewer seeds would have cut their checks of coverage.

## Format version 3, repeated

The gateway, the election, expiry and prefetching changed after [the first check](#format-version-3). Another model listed the promises again, and wrote the schedule as
[bench/check.sh](../docs/fault-tests.md#on-separate-machines). It also wrote the fix for a paused gateway's timeouts.

### Promises

The checker covered those of the first check. These were added or tightened, and none was loosened:

| promise | check |
|---|---|
| An `UNCERTAIN` write precedes whatever its gateway receives later, on any connection | `order`, for payments |
| A timeout fails only its connection's requests of the next 250 ms | `gateway`, which allows 500 ms; it had allowed all in flight |
| P5, also for voters | P5 covers the whole phase. It had counted only the part of a gap inside a move, and most moves end within 100 ms. |
| A shard survives a lost zone after a voter's move, and replaces a primary that is paused, full, or cut off from its clients | P4 with a limit of 14 s and faults of 15 s |
| A restored cluster holds what clients were told | `--read-back`. A cluster that was started empty by mistake gave 176,374 violations. |

Not checked: libraries other than go-redis; the Go client; a gateway with TLS, two gateways, or one that starts before the cluster; a connection to several shards; the order of a departed client's write;
large requests, limits and permissions; slow disks; forced failovers; `rolling-restart` itself; S3; and that only archived payments expire.
By the second read-back every payment may have expired, so it tests balances, registers, counters and plain writes, but not that payment records are present. The first tests those too.

### Results

*Machines* are seven virtual ones with 1,500-byte packets: 2 cores for each server, 5 for the application, and 70 ms with 0.1% loss to the distant one. They also lost power, with their unsynced writes:
zone a inside a partition, all voters, and all servers. *Local* runs use network namespaces of one busy machine, with right clocks and with kills in place of power loss.

| commit | seed | where | acknowledged writes | longest gap | result |
|---|---|---|---|---|---|
| 8a2c7cc | 98001 | local | 625,118 | 5.4 s | **a paused gateway executed a departed client's payment** |
| e2cd7d6 | 98101 | machines | 487,686 | 5.5 s | **15 gaps of 101 to 165 ms against P5; 6 `UNCERTAIN` from a paused gateway** |
| a399a0c | 98002 | local | 629,340 | 6.2 s | **1 such `UNCERTAIN`**; 14 reports of late payments that had executed in time |
| 99f556b | 98101 | local | 643,961 | 4.7 s | held; the second restore was not checked |
| b6ff181 | 98003 | local | 628,140 | 6.5 s | held |
| e444e1d, the final code | 98207 | machines | 519,104 | 5.0 s | **12 gaps of 101 to 148 ms against P5**; all else held |

No run lost, repeated or reordered a write, and `verify` found no difference.

**The check of P5 failed in both runs on machines, and is not fixed.** The voters' cores were about 70% busy in the final one, and their hosts withheld 3 to 9% of the time.
Its cluster afterwards took the same load without any move, and stalled as long. These machines therefore can neither confirm P5 nor show that moves break it. No local run had a gap of over 54 ms during moves.

| 30 s on two shards | changes of primary | gaps over 100 ms | longest |
|---|---|---|---|
| Seed 98101, with moves | 44 | 15 | 165 ms |
| Seed 98207, with moves | 30 | 12 | 148 ms |
| The same cluster, without moves | 21 | 9 | 162 ms |

The first guess was that those needless elections made the gaps. But only five of the twelve span a change of primary, and none of the nine, of which six hit both shards at once. The rest were not traced.

One of the system's authors then ran `cascade check --reparent-interval 300ms` once, for 30 s with seed 98301, on the same code. It had one shard of five voters on otherwise idle 4-core machines,
with 9,000-byte packets and no relay. Its longest gap was 17 ms, without an election. That is an easier test, and does not replace the failed one.

**A paused gateway executed a payment 4 s after its client had left.** It dated a request by the time of the read. It now asks the kernel (80fef18), which leaves a
[smaller exception](../docs/guarantees.md#exceptions-of-the-gateway).

**A paused gateway took its own pause for an outage,** and answered `UNCERTAIN` before it had read the replies in its sockets. It now checks no timeout for 500 ms after such a pause (99f556b).
Twenty pauses of 2.5 s gave five errors before, and none after.

**The `gateway` check can report a payment that executed in time.** A voter won an election in the instant before three voters were paused. It logged 14 abandoned payments at once, and could commit them only 3 s later.
The check dates an epoch by its first acknowledgement. Clients cannot tell this case from a late delivery, so the check stays as it is; the nodes' logs decide.

A primary that only its clients cannot reach was replaced after 4.7 and 6.2 s. Before activation, a moved voter still leaves the ack set, and a partition of a zone then stopped one shard for 3.9 s.

The script's own mistakes: it counted the clients' first connections as a stall, skipped two faults that fell into an election in the first run on machines, and once restored before the backup had the target.
The distant nodes of seed 98002 ran out of their 1 GiB, and exited.

## Format version 3

The model listed the promises of the manual, added those that were missing to `cascade check`, and ran it during faults. It also wrote the fixes below.

### Promises

[Fault tests](../docs/fault-tests.md#the-checker) says when each check fails.

| promise | source | check |
|---|---|---|
| P1 to P4, linearizable reads, bounded staleness, refusals, payments, `IDEMPOTENT`, `WATCH`, the feed | guarantees, commands | as before |
| The same replies through a gateway, a forwarding node and go-redis's own retries, also when the gateway dies | clients, serving | new routes |
| A relayed write or transaction executes once, even if it is not idempotent | clients, serving | `once` |
| A connection's requests keep their order | clients, serving | P1, linearizability, `order` |
| A gateway returns no error at a failover, and drops the requests of a client that has disconnected | clients | `gateway` |
| Any failed command discards a payment's transaction, and a decline is final after its cause is corrected | commands | `ledger`, P1 |
| No clock expires a payment early, and an expired one never executes again | commands | `expiry`, `ledger`, `feed` |
| All of these hold during an upgrade, a rollback and a change to `payment_ids: uuidv7` | upgrading | the same; declines and gateway errors only afterwards |
| A backup restores the state at a GTID | backup | the checksum of `restore` equals that of `verify` |

Not checked: P5, because every move overlapped faults; libraries other than go-redis; the Go client; a gateway with TLS, or a paused one; a connection to several shards;
large requests, limits and permissions; rolled-back or damaged disks; forced failovers; `rolling-restart` itself. The restored cluster was not started, and both checksums are the product's own.
The order of expired payments comes from the feed, and must explain every reply and balance.

### Schedule

Eleven virtual machines ran two shards with TLS: five voters in three zones, three controllers, a machine with the relays and readers, and two with a gateway and two checks each.
One used the `payments` role, and the other `read_write`. A run has 280 s of load. It starts on 7024824, upgrades one machine at a time, rolls one back and forward,
activates format version 3, and then sets `uuidv7` with a retention of 30 s. A backup follows throughout. The scripts are not in this repository.

| part | faults |
|---|---|
| about every 3 s, by the seed | A switchover or re-parent. A kill, pause or SIGTERM of the primary. A kill of a voter, a zone, all voters, the controllers or the backup. Three voters paused. A kill or SIGTERM of the gateways. |
| power loss | Two voters during the upgrade; all voters; a zone's voters, after voters were moved. |
| partitions | Two voters, both ways and one way; two zones in turn, after voters were moved; the distant region; the clients from three voters. |
| clocks | The primary 2 h ahead and 20 min behind; all nodes a day ahead for 10 s. |
| disks | Full on the primaries, and on all voters; one voter wiped. |

A *local* run is the same schedule in network namespaces of one busy machine, with right clocks and with kills in place of power loss.

### Results

| commit | seed | where | result |
|---|---|---|---|
| f06e1b1 | 96002 | local | **reads after later writes** |
| 5a103a0 | 96011 | dev cluster: kills, pauses, power loss, switchovers, outages | held |
| 7ff40df | 96002 | local | **one late write**; 52 false reports of gateway errors |
| 07535ea | 97001 | machines | **12 reports from lost `DISKFULL` replies; 5 late payments** |
| 13e9ad4 | 97001 | local | **one `UNCERTAIN` beside a full disk** |
| 5ba6e32 | 97001 | machines | held under the narrowed checks; **18 reports** under the restored ones |

The last run had 316,173 acknowledged payments and register writes. Its longest write gap was 11.5 s, when all voters were separated and lost power. No process exited by itself,
`verify` found no difference, and both restored shards matched. It does not clear the two findings below that are not fixed.

The [review](test-review.md) then restored the checks that had been narrowed, and the same records were judged again. Eight payments executed in an epoch that began about
1.5 s after their clients had left the gateway. Ten requests got `UNCERTAIN` from a gateway within 60 ms, just before an outage. Neither was traced or fixed.

No run lost or repeated a write. With seed 96010, the check reported 114 payments that the gateway of 7024824 executed for clients that had disconnected.

**A pipelined read could execute after a later write.** The gateway ordered a repeated read only against writes of the same key. After a failover,
`GET data; DEL lock` could return data from after the lock's release, and two reads of one key could go back in time. It now orders a read against every later write to its shard.
More reads are therefore recorded in the log; that cost was not measured.

**A lost `DISKFULL` reordered a pipeline.** A full primary rejected a payment, committed later requests, and lost its role before the replies arrived. The retry then paid after them,
or ended as `UNCERTAIN`. A relayed stream now commits nothing after a rejection until its sender has seen it. Reading that code showed the same gap after `LOADING`. Both are fixed in db57fba.

**A canceled payment could still arrive.** After the gateway had closed a link, the kernel delivered its bytes when the partition ended. Links now close with a reset.
**Not fixed:** a payment that is already in a paused or slow node's socket can execute after its `UNCERTAIN`, and after later requests. It executes once.
Preventing that would take a session number on every payment. The manual now says so, and the `order` check [still reports it](test-review.md#late-changes).

**Not fixed: a full disk can cause `UNCERTAIN` at a failover.** A voter with a full disk was the primary, rejected writes, and lost the role. One plain write in flight got `UNCERTAIN`,
probably because a retry was rejected, which says nothing about the attempt before it. The reply is true, but it is an error outside an outage, and the check still reports it.

The check's own mistakes: it repeated an `IDEMPOTENT` in another RESP version, expected `aborted` of a payment that lacked funds, and took `DISKFULL` and the errors just after an outage for
failover errors. Its first run (96001) never reached the gateway with its own connections, which is now a violation.

## Format version 2

The model wrote a client, a checker and a fault injector from the manual alone. They share no code with Cascade and are not in this
repository. It also wrote the two fixes under [Findings](#findings), which nobody else has reviewed.

### Method

Nine virtual machines formed a cluster: five voters (2 cores) in three zones, three of them with a controller; two relays and a reader
(1 core) in another region; and the client. The cluster file was what `cascade init` writes, with TLS and two shards. Upgrades had four
shards and the first release's file; with odd seeds, its `failure_timeout` was removed. There were two such clusters. From seed 91003 on, the relays
of the one with seeds 91xxx and 93xxx had 70 ms of delay and 1% loss.

Each node had seven connections: three that write, one each for primary, replica and token reads, and one for the change feed.
They sent without waiting for replies, also to a node that was paused or deposed. A primary got 700 to 3,000 writes/s on eight accounts.
Afterwards the checker took only the order of transactions from the feed. It executed the client's own requests in that order
on a model, and compared every reply, feed line, stored payment and final balance with it. `cascade verify` ran too.

| promise | source | the checker fails if |
|---|---|---|
| An acknowledged write survives, in order | P1 | it is absent, has another token, or precedes something that was visible when it was sent |
| One primary for each epoch, and no merge | P2 | two nodes acknowledge in an epoch, or it holds a write that its primary never got |
| Replicas hold a prefix, and never go back | P3, serving | balances match no prefix, or precede the connection's last |
| A token read has its write or is refused | P3 | it lacks the write, a discarded token is served, or a valid one gets `ERR` |
| Writes resume within 30 s, also without controllers | P4 | no payment executes for 30 s |
| Re-parents stall no write | P5 | (the longest gap in a run with only re-parents is read by hand) |
| Primary reads are linearizable | guarantees | one lacks anything that any client had seen |
| Replica reads are at most 10 s old, whatever the clocks | guarantees | one is older than 10.02 s |
| A refusal means "not executed" | guarantees | a write executed although each attempt was refused |
| A payment executes once; declines are stored; `MINBALANCE`; `CONFLICT` | commands | a reply or record differs from the model |
| A deleted payment gets `EXPIRED` | commands | its retry executes, or still finds the record |
| A transaction with a failed leg stores only that decline | commands | another leg, key or counter changed, or a retry fails differently |
| `IDEMPOTENT` executes once | commands | a retry has another value or token, or the counter differs |
| A connection's requests keep their order | serving | their tokens do not |
| The feed has each transaction once, in order, on any node | change feed | a consumer's lines are not a prefix of the history; one consumer changes its node each second |
| A forced failover loses only the last writes, refuses their tokens and lists them | runbook | an earlier or later write is lost, a lost token is served, or `inspect --shard` lacks a lost payment |
| All of these hold during an upgrade and a rollback | upgrading | the same |

Not checked here: backups, the gateway, stock clients, `WATCH`, sorted sets, expiry by age, full disks, limits, permissions,
`rolling-restart` itself, and any speed. The Go client ran only as `cascade bench`, beside two runs.

A *mixed* run draws from 25 kinds of fault, one to three seconds apart, while readers are re-parented and primaries switched over.
All controllers are dead during two faults of five.

| part | faults |
|---|---|
| processes | Kill the primary, two voters, a zone, all voters, three voters in turn, or the distant nodes. Crash loops on all voters. SIGTERM. |
| pauses | Up to 15 s; of an idle primary; of each new primary in turn; of all voters at random; 10% processor time. |
| network | The primary cut off in either direction or both, busy or idle. Its zone cut off with the distant region. The regions separated for 15 s. Random one-way cuts that change several times a second. |
| disks | The primary wiped. Two voters rolled back. All voters killed, two of the three holders of the last second rolled back, and the third kept down for 8 s. |
| clocks | 60 s ahead and behind, while the regions are separated. |

A *region* run isolates the home region for 2 s, kills it, and forces a failover: with `force-failover`, or with new controllers
and `recover-store`. The old controllers and voters then return with the old cluster file. An *upgrade* replaces cdf668b on one machine at a time,
and rolls one back and forward again. Power loss drops a machine's unsynced writes.

### Runs

Writes are the acknowledged requests of all shards, declines included. Each gap of over 6 s includes a time in which too few intact voters ran,
or in which a shard at format version 1 had no working store. No process exited by itself, and `verify` found no difference in any run that it reached.

| commit | seeds | faults | writes | longest gap | result |
|---|---|---|---|---|---|
| ebd72be | 91002, 92014 | mixed, with 21 kinds; disk faults | 1,089,712 | 8.8 s | **second decline** |
| ebd72be | 91003 | Power loss of all machines six times, and of one twice. Disks at 20 operations/s, 15% loss, 5 Mbit/s, 100 ms of delay. Partitions and pauses. | 644,963 | 9.0 s | **second decline** |
| ebd72be | 92012, 92013 | the home region down for 24 s; region | 235,468 | 24.8 s | **second decline**; UDP routing |
| ebd72be | 92005 | upgrade during faults | 190,340 | 3.0 s | **second decline**; **one read of cdf668b went back** |
| bdfcd0c | 92022, 92023, 92025 | region | 421,470 | 7.8 s | held |
| bdfcd0c | 92026, 92027 | upgrade during faults, also rolled-back disks | 340,289 | 17.9 s | held |
| 4e8d822 | 92031 to 92033, 92035 | upgrade, with voters killed or paused within 40 ms of the activation | 450,608 | 3.9 s | held |
| 4e8d822 | 92037, 92038 | region; crashes, pauses and cuts | 660,538 | 8.8 s | held |
| 9680a69 | 91004 | mixed, beside `cascade bench`, none of whose 1,028,000 payments failed | 507,197 | 9.0 s | held |
| 9680a69 | 92041, 92042 | crashes, pauses and cuts during drains, moves of voters and changes of the rule | 1,366,529 | 4.1 s | held |
| 3e3583a | 92052 | only re-parents | 182,742 | 0.06 s | held |
| 3e3583a | 92053, 91041 | mixed; upgrade during faults and a power loss of all machines | 1,052,236 | 8.9 s | held |
| d99ab99 | 93001, 94008 | mixed; faults during drains and changes of the rule | 1,373,055 | 9.1 s | held |
| d99ab99 | 94002, 94003, 94005, 94007 | region, both ways; upgrade during faults, and with faults at the activation | 544,212 | 8.5 s | held |
| e90fbdb | 93011 | Power loss of all machines three times, and of one once. A slow disk, 15% loss, 5 Mbit/s. Partitions and pauses. | 343,965 | 9.4 s | held |
| e90fbdb | 93012, 94016 | mixed; disk faults | 882,207 | 9.4 s | held |
| e90fbdb | 94011, 94012 | region, both ways. `inspect` listed all 7,903 lost payments. | 273,445 | 8.3 s | held |
| e90fbdb | 94014, 94015 | upgrade during faults, and with faults at the activation | 261,462 | 12.5 s | held |
| e90fbdb | 94017 | only re-parents | 161,336 | 0.14 s | held, but see the findings for P5 |

From e90fbdb to a13547a, only documents and one test changed.

### The checker can fail

Thirteen alterations of a real record, one fact each, were all rejected. One build with three planted bugs then ran on the same machines:

| bug | fault | result |
|---|---|---|
| A restarted voter ignores marks | rolled-back holders | 2,998 replies about writes that were lost |
| The log is not synced | power loss everywhere | Writes never resume, because the marks show the loss |
| A primary confirms no read | a busy primary cut off or paused | **Missed**: its reads wait for its pending writes. The faults on an idle primary were added for this. |
| The same | an idle primary cut off or paused | 1,559 stale reads |

### Findings

**The retry of a declined transaction could decline another leg.** If a balance had fallen meanwhile, an earlier leg failed first. That stored a second
decline, used up that leg's key, added a line to the feed, and changed the `index` in the reply. No money moved. The product's own checker
had not reported it. Fixed in beafc55: a later leg's stored decline or digest takes precedence.

**UDP replies ignored the routing table.** A one-way cut between the regions lost 4 payments where 3,000 were expected. The listener returned each packet's
control message unchanged, and its interface index overrides the routes. A host with asymmetric routes would have answered on the wrong interface. Fixed in 8d20ed2.

**A node that still ran cdf668b went back in time**, by six transactions, on one `READONLY` connection after it was deposed. 177bbfa had already fixed
that in the new code. It remains possible on each node until that node is upgraded.

**After repeated short pauses, a real failure costs about 1 s.** Silent failures that followed such faults stopped writes for 0.8 to 1.1 s, against
0.1 s otherwise. That matches the documented maximum of the adaptive election timeout. It is within P4, but slower than the first release's 0.4 s.

**Small machines change primary without a fault.** Both runs with only re-parents had six failovers on two shards, in 45 and 40 s. Some came before
the first move. The cause was not traced. The longest gaps were 60 and 140 ms. The checker did not keep the time of the latter, so that run neither shows nor
excludes a gap of over 100 ms during a re-parent.

The check's own mistakes: it took `DEL` of a payment that a forced failover had lost for a lost write (17 reports in seeds 92022, 92023 and 92025).
It stopped one cluster before reading everything back, and once let two recorders share a cluster; those runs are not counted.

### Checks that became weaker

The model read each hunk from cdf668b to a13547a that removes or changes a line of a test, a checker, the simulator or CI, or adds a skip.
Three commits of renames were compared word by word with a script. Most tests that were only added were not read.
"Said" means that the commit's subject admits it.

These were not justified:

| commit | said | what became weaker | now |
|---|---|---|---|
| a903110 | no | The full-disk test dropped its checks of `duplicate`, the balance, `EXPIRED` and "no space left", and repeated `verify` until it passed. | restored in bdfcd0c |
| c7b61fc | yes | `init --renew` could issue any number of certificates. | restored in bdfcd0c |
| b2602f6 | no | A bulk datagram stream needed 80% of a link instead of 85%, and could overflow 10% instead of 5%. | restored in bdfcd0c, except 80% with a 3 ms queue, which gives 82% |
| b2602f6 | no | Two bulk streams could share a link 1 to 5 instead of 1 to 2. | **not restored**: the transport fails it. The ratio stays between 0.22 and 0.45 for 130 s. The manual promises no share. |
| 177bbfa | no | Three concurrent moves of voters passed if none was accepted. | restored in c8580d0 |
| ebd72be, 5a6d4ea | yes | A burst of reads may cause a failover. | Restored in 3290a97, weakened again in 5a6d4ea, and **not restored**: the product sometimes fails it. The requirement stands, and the changelog admits the miss. |
| 3290a97 | yes | One stall of the host raised the limits of a whole test without bound, and excused a failover at any time. | narrowed in c8580d0 to the gap or failover that it overlaps, and to 2 s |
| 60fb120 | no | The simulator accepted an old disk unless the store had proof, and asked the product's own election whether P4 applied. | replaced by independent checks in dde54cd |
| 3a1bb46 | no | It reverted c97d6bc with its tests, by accident. | restored in 0e524a9 |

These follow from a changed requirement or design, and stay:

| commit | said | what became weaker | why |
|---|---|---|---|
| 3290a97, c8580d0 | yes | A stall of the host still raises a gap's limit, and repeats a scenario up to seven times. `test/e2e` allows 2 s in a re-parent. | A 20 ms stall now rightly causes a failover. No limit exceeds the old 2 s, and no test raises `failure_timeout`. Only a quiet machine tests these limits in full. |
| 3290a97 | no | A paused primary may acknowledge once it is elected again. Planted frames need no rebuild if a failover discards them. Incident 17 has four steps, not five. | Failovers are frequent, and the election has fewer steps. |
| 9cf6e15, 3032a1c | yes | Writes resume with three of five voters, not two. A seventh of the seeds may end blocked, not a tenth. | An election needs a quorum. |
| 60fb120, 26586c6, 553ab81 | no | The simulator excuses P4 for more errant or unverifiable disks, and ends a run at a rollback that no answering witness knows. The primary need not hold a commit. Summarized epochs are compared as ranges. | The new fault model, rule and GTID sets. |
| 60fb120 | no | Thirteen scenarios run only under the store's election. | They script its steps or its ack sets. Six were tried under the new one, and fail only their script's expectations. |
| 60fb120 | no | `Append` may succeed after a failed fsync. | It only buffers, and `Sync` still fails. |
| 4e8d822 | yes | A voter that cannot reach the store may lead. | Elections need no store. |
| 0a4712b, e26874a, 725884c | yes | The simulator counts no holders from a store recovery until the next commit. | The old ack set is void. The new primary must still hold every committed frame. |
| 0b8755f | no | A dev cluster passes `--accept-data-loss` after a restore. | Restored disks cannot prove that nothing is lost. |
| 5395782, 6a0fea5 | yes | A returning voter needs no `node_fenced` event. A version conflict is sought in the old node's log. | Peers tell the voter first. Any voter may be the one that refuses. |
| 45b9810, 5c0b657, 0cf1194, 7dca417, 60f1660, c5ac066, b129a3e, d99ab99, e90c27d | no | Tests of commands, compatibility and the page expect no exact epoch or event count, repeat requests after a failover, wait for a healthy status, or pause failovers. `rebalance` is tested on one named shard. | Epochs are frequent and not consecutive. |
| 9ed76a1 | yes | The simulator excuses P4 if an election needs an errant log that another log contradicts. | No node can tell which is right. The reverse case was already excused. |
| 208d53f, c83e8e8 | last only | Repeated stalls may cause three failovers, not two. | The timeout now rises at the third false alarm. |
| 8c08373 | no | An outage that needs a snapshot may last 2 s, not 1.5 s. | It includes a search of 1 s. The test is new, and began at 4 s. |
| 0e91c4f | yes | `cascade check` no longer covers `SET` and `INCR`. | The `payments` role forbids them. |
| 3a1bb46 | no | The fuzzer lets any error with `INSUFFICIENT` write. A test of `bench` alters a token instead of repeating a payment. | `EXECABORT` stores a decline, and no payment executes again. |
| b77de0b | no | `bench --allow-expiry` compares no GTIDs. | Expired records have none. Such a run does not check order. |
| e648b7c, ad17d46 | no | `bench` allows a move 60 s, not 20 s, moves no voter while another is missing, and counts no reconnect of a node that is off its plan. | It requests only valid moves. Its counts of failed moves are not comparable with the first release's. |
| 2197809, 633d84e, f992318 | last only | Damage need not stop the engine. A failed restore need not leave an empty directory. Packing may leave some garbage. | Repair, resumed restores and paced packing. |
| 1a81796 | no | Blocked replies may delay others six times, not once. | Workers are now bounded. The test is new. |
| c51f554, 5fd894b, 3f5b636 | partly | Tests wait for "converged" instead of "healthy". The page's files need no password. | "Converged" is the old "healthy". The sign-in form must load. |

Four new tests or groups skip without root, namespaces or `pidfd_getfd`. No mutant was removed, and two that were argued redundant are now caught.

## The first release

A model that wrote none of the system listed the promises that clients can observe, compared them with `cascade check`,
added the missing checks, and ran it on separate machines during faults.

### The promises, and what checks them

| Promise | Source | `cascade check` |
|---|---|---|
| An acknowledged write survives, in order | P1 | yes |
| One primary acknowledges in each epoch; a deposed one's writes are never merged | P2 | yes |
| A replica shows a committed prefix, and does not go back on a connection | P3 | yes |
| A token read includes its write or is refused | P3 | yes |
| Writes resume within 30 s | P4 | yes |
| A re-parent does not stall writes | P5 | yes, in a run without other faults |
| Reads on the primary are linearizable | guarantees | yes |
| `MOVED`, `TRYAGAIN`, `CLUSTERDOWN`, `LOADING`, `STALE` and `OOM` mean "not executed" | guarantees | yes |
| A payment executes once, never overdraws, and keeps its token; a decline is stored | commands | yes |
| A connection's requests take effect in order | serving | yes |
| A replica read is at most `max_staleness` old | serving | yes, but it could miss; **fixed** |
| `MULTI` has one GTID and is atomic on every replica | commands | **added** |
| Hashes and sorted sets survive like strings | commands | **added** |
| `IDEMPOTENT` executes once, and every later primary repeats its reply and token | commands | **added** |
| `EXEC` aborts if a watched key was written | commands | **added** |
| A token that the history lacks is refused | commands | **added** |
| All replicas converge to the same state | operations | no: `cascade verify`, run after each check |
| Safe retries in the Go client | Go client | no: `cascade bench`, run beside the checks |
| Writes are refused while the rule is unmet | P4 | only as a lost write; `test/e2e` checks it directly |
| `CONFLICT`, `NOACCOUNT`, `OVERFLOW`, `IMMUTABLE`, limits, and Valkey's replies | commands | no: the tests of `command` and `test/compat` |
| A switchover fails no request; the gateway hides failovers; backups restore to a point | operations, clients, backup | no: their own tests, not on these machines |

The added checks share one workload. A transaction increments a string, a hash field and a score, each in `IDEMPOTENT`. The
three must be equal in every reply, and the value places that reply in the history that the payments define.

### Runs

Two clusters of 33 virtual machines took the same faults at the same time: five voters (8 cores) in three zones, three
controllers, a client, and 24 relays and readers (2 cores) at 70 and 140 ms with 0.1% loss. One had three shards. The other had
one shard and TLS. Power loss dropped the machine's unsynced writes. The data was kept from run to run.

```sh
cascade check --dir D --duration 150s --seed SEED --reparent-interval 2s --max-reparent-gap 0 &
cascade bench --dir D --shards 0 --rate 10000 --accounts 20000 --duration 140s &
# inject the faults, and wait for both
cascade verify --dir D
```

Run 4 had no `bench`. Run 6 used `--reparent-interval 300ms --max-reparent-gap 500ms`. Runs 1 to 5 switched over before most
faults, so that those hit the primary. Writes are summed over the four shards, and exclude transactions and `bench`.

| Run | Nodes' commit | Seeds | Faults | Acknowledged writes | Longest write gap | Result |
|---|---|---|---|---|---|---|
| 1, 150 s | 9eb5a8a | 71008, 71047 | Power loss: a voter; the primary and a voter; all voters; all controllers; all relays and readers; all controllers with the primary and a voter; two relays. | 349,049 | 11.2 s, with every controller and the primary down | held |
| 2, 160 s | 9eb5a8a | 72008, 72047 | 3 to 30% loss, with duplication and reordering. The primary cut off both ways, and each way. Its zone cut off. The home region cut off for 20 s. The primary and a controller paused for 15 s. | 387,860 | 0.73 s | held |
| 3, 150 s | 9eb5a8a | 73008, 73047 | Disks at 10 to 20 operations/s or 1 MiB/s. Clocks 1 h ahead and 30 min behind. The home region cut off. Full disks on the primary and a controller. The primary wiped. | 387,695 | 1.07 s | **3,805 stale reads** on three shards |
| 4, 32 s | 9eb5a8a | 74008, 74047 | The primary's clock 1 h ahead for 2 s, then the home region cut off for 17 s. The recorder was fixed. | 89,789 | not kept | **13,992 stale reads** on all four |
| 5, 125 s | 84f720f | 75008, 75047 | Run 4's faults. Power loss inside a partition, under packet loss. A pause with another primary's power loss. All voters separated, then powered off; the primary returned last. | 279,539 | 18.0 s | held |
| 6, 30 s | 84f720f | 76008, 76047 | Only re-parents. | 88,085 | 35 ms in a re-parent | held |

No run lost, repeated or reordered a write, and no process panicked. `verify` found no difference. It failed in runs 2 to 4 on the
larger cluster, because one reader's machine had vanished after run 1. The cause is unknown; its neighbours' processes used under 200 MB
each. Its empty replacement matched after run 5.

In run 5 the voters were down for 11 s. The election then waited its documented 5 s for the old primary, although four of five
voters had replied. A node or controller that met a full disk exited with the error, and recovered when restarted with free space.

#### Repeated after the last fixes

A model that wrote part of the system ran the same checker on three fresh clusters of one shard with TLS, `bench` beside it, and `verify` afterwards.

| Commit | Seeds | Faults | Acknowledged writes | Longest write gap | Result |
|---|---|---|---|---|---|
| 7d2f407, 150 s | 77008, 77047, 77080 | 5% loss, duplication and reordering on a voter. Power loss: two voters; all voters; all relays and readers. A pause, the primary's zone cut off, and kill -9. | 285,891 | 6.1 s, with all voters down | held |
| 812e0c1, 110 s | 78008, 78047, 78080 | 10% loss on a voter. A pause. Power loss of all voters and controllers. A one-way partition and kill -9. | 194,757 | 8.5 s, with all of them down | held |

With seed 78080 the pause cost 2.5 s and an extra epoch, against 0.36 s with the other two. One voter was losing 10% of its packets at the time. The cause was not traced.

### Findings

**A corrected clock left replicas serving stale reads.** The primary's stamps were ordered by its wall clock, so it sent
`max(now, previous + 1 ns)`. After a jump forward and back, every stamp was an hour ahead until the epoch ended. Replicas that were
cut off never replied `STALE`, although all clocks were right by then. The simulator injected clock jumps, but
did not check staleness. Stamps now have an index for their order (`TestCorrectedClockRestoresStalenessBound`).

**The recorder could hide that.** Run 3 reported nothing on the fourth shard. Reads without a token shared a connection with token
reads, which wait on a replica that is cut off, so they were answered only after the partition. They now have their own
connection. Run 4 shows the same nodes failing on every shard.

**The recorder made write gaps of its own.** Run 2 had gaps of 0.4 to 0.6 s at times without a fault, on three shards at once. The first
guess was a voter rejoining the ack set. The times grew by a factor of 1.23, as a Go slice does: `append` copied the whole record
under the clients' lock. A longer run would have failed P5 falsely. The recorder now appends to chunks.

**`verify` was refused during a brief election.** `TestRandomFaults` failed once that way on one machine, with every promise held.
The controllers had just restarted, and the primary re-elected itself in 25 ms. The operation's step already waited up to 2 s for a
primary, but the check at submission did not, and was removed.

### As a new user

From a fresh clone on two cores, `go test ./...` passed in 4 min 5 s. The demo, its suggested commands and the rehearsal in
[deployment.md](../docs/deployment.md) worked as written. The README did not say that the demo's cluster stays up only on a
terminal. The systemd units were not tried.
