# Journal

Each file records one design decision: the problem, every option with its numbers, and the failures and wrong guesses on the way.
An entry describes the code at the time of its writing. The [manual](../README.md#documentation) describes the present product, and the
[changelog](../CHANGELOG.md) gives the release of each commit that an entry names as one. [bugs/](bugs) has a file for each bug whose cause or fix taught something.

## Replication and elections

- [How the protocol is structured](protocol-structure.md)
- [Elections among the voters](voter-election.md)
- [Fixed or adaptive failure detection](failure-detection.md)
- [The write gap of a failover](failover-gap.md)
- [A smaller liveness policy](liveness-policy.md)
- [Which members a primary may remove](ack-set-policy.md)
- [Moving a voter without weakening the shard](moved-voters.md)
- [Re-parents that always complete](reparents.md)
- [Staleness without wall clocks](staleness.md)
- [A time that irreversible steps can trust](shard-clock.md)
- [A primary that clients cannot use](client-health.md)
- [Heartbeats and capacity at saturation](overload.md)
- [One process for each member](one-process-per-member.md)
- [Timeouts that a slow quorum can meet](slow-quorum.md)
- [Timeouts that follow the cost of a change of primary](replacement-cost.md)
- [Failover timeouts that follow the successors' health](failover-timeouts.md)
- [Splitting a shard by forking its log](split.md)
- [Forced failovers around a fork](failovers-around-forks.md)
- [Keeping the moved slots safe around a fork](split-copies.md)
- [The split as an operation](split-operation.md)
- [From 64 shards to 256](growth-to-256-shards.md)
- [Freeing the other side's data after a split](split-cleanup.md)
- [Backups and change feeds across a split](split-backups-and-feeds.md)
- [Where primaries run](placement.md)
- [Hosts that withhold processors](stolen-time.md)
- [The main job's targets, and what limits them](main-job-limits.md)
- [What the stall run can reach](stall-run.md)
- [Capped links, lossy links and a starved primary](gray-failures.md)

## Speed of a commit

- [Where the time goes](where-the-time-goes.md)
- [Congestion control on short links](congestion-control.md)
- [When to cut a frame](batch-pacing.md)
- [The processor time of replication](replication-io.md)
- [An event loop for client connections](event-loop.md)
- [Go's monitor thread, and the gateway's processor time](monitor-thread.md)
- [A gateway that ticks on one thread](gateway-ticks.md)
- [The primary's serving pipeline](serving-pipeline.md)
- [Thousands of connections with one payment each](unpipelined-requests.md)
- [Large requests beside payments](large-requests.md)
- [Keeping bursts away from payments and heartbeats](client-isolation.md)
- [A fair share for each account](fair-shares.md)
- [Overload among shards that pay each other](accepted-work-first.md)
- [Bounding the memory of clients](client-memory.md)

## Distant regions

- [Reader lag on long, lossy links, and catch-up beside commits](long-links.md)
- [A transport for long links that lose packets](datagram-transport.md)
- [Relays that stayed behind](relay-lag.md)
- [A rule that survives any region](region-majority.md)
- [Bounding the loss at local latency](region-lag.md)
- [Moving a shard to another region](region-move.md)

## Payments and commands

- [Executing commands](command-execution.md)
- [Final declines, and tokens that name their history](final-declines.md)
- [Time-ordered payment ids above storage](time-ordered-ids.md)
- [The change feed](change-feed.md)
- [A write carries its identity and its conditions](write-contract.md)
- [Payments between shards: one channel for each pair of shards](channels.md)
- [The cost of many channels](many-channels.md)
- [Why ok still takes three commits](third-commit.md)
- [Payments across a split](payments-across-splits.md)
- [Only the debit may be refused](step-budget.md)
- [The cost of a payment with a fee, and of a refund](cost-of-groups.md)
- [Reconciling payments between shards](reconcile.md)
- [Channels whose ends have settled different entries](diverged-channels.md)
- [Who may read a channel's journal](journal-access.md)
- [Holds that end by a committed time](holds.md)
- [A hold horizon that gains only elapsed time](monotonic-hold-horizon.md)
- [Statements](statements.md)
- [The executor's cache misses](executor-cache-misses.md)
- [Import and export](import-export.md)

## Clients and the gateway

- [Stock clients and the gateway](stock-clients.md)
- [The streaming gateway](streaming-gateway.md)
- [Stock clients at a change of primary](forwarding.md)
- [Numbered sessions](numbered-sessions.md)
- [Requests whose result is not stored](unstored-results.md)
- [How the Go client finds a new primary](client-discovery.md)
- [Deleting the guesses about libraries](no-library-guesses.md)
- [One owner for how a request runs](serving-structure.md)
- [Bounding a gateway's connections to a node](gateway-connections.md)
- [Slot ownership as data](slot-map.md)
- [Clients across a split](clients-across-a-split.md)
- [What 1,000 gateways cost a fleet](route-subscription.md)
- [Routes for every node, without shards times nodes](route-distribution.md)
- [Replies that wait for another shard](deferred-replies.md)

## Storage and backups

- [The replication log's format](log-format.md)
- [The storage layout](storage-layout.md)
- [Writes in hash order](memtable-overflow.md)
- [Short-lived elements](short-lived-elements.md)
- [Storing payments with time-ordered ids](time-ordered-storage.md)
- [Digests, expiry and the repair of storage](expiry-and-repair.md)
- [Stalls on the disk side, and cold accounts](storage-stalls.md)
- [Balances that are read from the disk](cold-reads.md)
- [A budget for the whole process](memory-budget.md)
- [Snapshots and backups](snapshots-and-backups.md)
- [Copies that survive their donor, and flow down a chain](copies.md)
- [Backups that cost what changed, and notice damage](backup-audits.md)
- [A restore of all shards to one time](restore-cut.md)
- [The commit and the end of the log in `log/synced`](sealed-commit.md)
- [One fsync for a commit, and why it is off by default](single-fsync.md)
- [The wait for a frame, and what a frame costs](frame-cost.md)
- [The epoch table](epoch-table.md)
- [Finding a donor among silent nodes](donor-search.md)
- [Every limit on space](space-limits.md)

## Operations, recovery and security

- [Operations as pure stages](operations.md)
- [Spare hosts and automatic replacement](spare-hosts.md)
- [Standby controllers](standby-controllers.md)
- [One verdict on health](health.md)
- [What status may claim](unknown-status.md)
- [Keeping etcd off the failover's critical path](store-client.md)
- [What a recovery can prove](recovery-evidence.md)
- [Upgrading a running cluster](format-versions.md)
- [TLS, accounts and the cluster file](security.md)
- [Roles for certificates](certificate-roles.md)
- [A recovery is refused while the old voters could commit](revocation-before-recovery.md)
- [One owner for the identity of a history](history-identity.md)

## Testing

- [The simulator's design, and what it found](simulator.md)
- [Simulating changes of members and forced failovers](simulated-operations.md)
- [Simulating several shards](cluster-simulator.md)
- [An oracle that does not trust the product](independent-oracle.md)
- [Links and power loss in the dev cluster](link-emulation.md)
- [Fault tests with a 20 ms election timeout](fault-tests.md)
- [Measuring without flattering the result](load-generator.md)

## Checks and reviews, all by models

- [Independent audit](audit.md)
- [Reading the election against its logs](election-review.md)
- [Checking the promises from outside](fault-findings.md)
- [Following the manual](following-the-manual.md)
- [Independent check](independent-check.md)
- [Review of the simulator's changes](oracle-review.md)
- [Review of the changed tests](test-review.md)
- [Review of the tests since 1e4d744f](review-since-1e4d744f.md)
- [Review of the simulator since 379ef473](review-of-simulator-since-379ef473.md)
- [Review of the tests since 379ef473](review-of-tests-since-379ef473.md)
- [Review of the changes since e13cca2d](review-since-e13cca2d.md)
- [Review of the tests since 1ed5403f](review-since-1ed5403f.md)
- [Review of the changes since 1260b2d9](review-since-1260b2d9.md)
- [Tests that failed once during the work on 0.6.0](flaky-tests-of-0.6.0.md)

## Measurements

- [64 shards that pay each other](many-shards.md)
- [The load generator of the many-shard run](many-shard-generator.md)
- [The baseline](baseline.md)
- [Comparing with PostgreSQL, MySQL, Valkey and etcd](peer-comparison.md)
- [Comparing with TigerBeetle](tigerbeetle.md)
- [The production run](production-run.md)
- [The mixed run](mixed-run.md)
- [64 shards at 40,000 payments/s each](fleet-under-load.md)
- [Earlier measurements](earlier-measurements.md)
- [Measurements of release 7024824](measurements-7024824.md)
- [Measurements of releases 8207e64 and 9663aa7](measurements-8207e64.md)
- [Measurements during the development of release 0.5.0](measurements-0.5.0.md)
- [Who may still vote, and which history is current](possible-voters-and-histories.md)
- [Checking the index in `verify`](verify-index-check.md)
