# Critical: writes are stopped or at risk. Warning: act within working hours.
#
# A partitioned controller underrates what it polls, so rules take the maximum of that. It also
# repeats old values of what it cannot read, so rules ignore those.
groups:
  - name: cascade
    rules:
      # The controllers that reach the store, or all of them if none does.
      - record: cascade:controller_informed
        expr: cascade_controller_store_reachable == scalar(max(cascade_controller_store_reachable))

      # The nodes of many shards share a disk, which should raise one alert.
      - record: cascade:host_disk_space_level
        expr: max by (host) (label_replace(cascade_node_disk_space_level, "host", "$1", "instance", "(.*):[0-9]+"))

      - alert: CascadeShardNotWritable
        expr: max by (shard) (cascade_controller_shard_writable) == 0 unless min by (shard) (cascade_controller_shard_unknown) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has refused writes for 30 s. `cascade status {{ $labels.shard }}` names the missing nodes."

      - alert: CascadeShardStateUnknown
        expr: max by (shard) (max_over_time(cascade_controller_shard_writable[30s])) == 0 and min by (shard) (cascade_controller_shard_unknown) == 1
        labels: {severity: critical}
        annotations:
          summary: "No controller can tell whether shard {{ $labels.shard }} commits: its voters are down or cut off. Send a write before you force a failover."

      - alert: CascadeStoreUnavailable
        expr: max(cascade_controller_store_reachable) == 0 or absent(cascade_controller_store_reachable)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller reports that it reaches the store. Writes and failovers do not need it, but operations and tree repair wait. See `cascade status`."

      - alert: CascadeAckSetSmall
        expr: min by (shard) (cascade_controller_shard_ack_set_size and cascade_controller_shard_writable == 1) < 3
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The ack set of shard {{ $labels.shard }} has {{ $value }} members. One more failure stops writes."

      - alert: CascadeShardSurvivesNoFailure
        expr: >-
          max by (shard) (cascade_controller_shard_tolerated_node_failures
          and cascade_controller_shard_writable == 1 and on (instance) cascade:controller_informed) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "One more failure can stop the writes of shard {{ $labels.shard }}. `cascade status {{ $labels.shard }}` says which."

      - alert: CascadeShardsSurviveNoZoneFailure
        expr: count(max by (shard) (cascade_controller_shard_tolerates_zone_failure and cascade_controller_shard_writable == 1) == 0)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The failure of a zone can stop the writes of {{ $value }} shards. See `cascade status`."

      - alert: CascadeStoreSurvivesNoFailure
        expr: max(cascade_controller_store_tolerated_node_failures and cascade_controller_store_reachable == 1) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The store loses its quorum if one more controller fails."

      - alert: CascadeChannelStopped
        expr: count by (reason) (cascade_node_channel_stopped{reason!="unconfirmed"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} channels between shards refuse payments with reason={{ $labels.reason }}. Run cascade reconcile."

      - alert: CascadePaymentsWaiting
        expr: max by (destination) (cascade_node_channel_delay_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.destination }} has decided no payment from another shard for over a minute."

      - alert: CascadePaymentsUnsettled
        expr: max by (instance) (cascade_node_channel_settlement_delay_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has applied no outcome of a channel's payments for over a minute. Its log has the cause."

      - alert: CascadeAmountsBlocked
        expr: cascade_node_blocked_amounts > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value }} refunds or promised credits that their accounts cannot take."

      - alert: CascadeDiskFull
        expr: cascade:host_disk_space_level == 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.host }} is full. A shard with two full voters refuses writes. Free or add space."

      - alert: CascadeDiskSpaceLow
        expr: cascade:host_disk_space_level == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Disk space is low on {{ $labels.host }}. Free or add space."

      - alert: CascadeClockOffset
        expr: >-
          max by (host) (label_replace(abs(cascade_node_clock_seconds - timestamp(cascade_node_clock_seconds)),
          "host", "$1", "instance", "(.*):[0-9]+")) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.host }} is off by {{ $value | humanizeDuration }}."

      - alert: CascadeSteadyClockOffset
        expr: count(abs(cascade_node_steady_clock_offset_seconds) > 3600 and on (instance) cascade_node_state{role="primary"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock by which payments expire is over an hour from the wall clock on {{ $value }} primaries."

      - alert: CascadeDiskDamaged
        expr: increase(cascade_node_storage_damage_total[1h]) > 0 or increase(cascade_node_log_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data. It repairs that from other replicas; check its disk."

      - alert: CascadeErrantNode
        # The second term covers a counter whose first sample is already positive.
        expr: >-
          increase(cascade_node_events_total{kind="errant"}[15m]) > 0
          or cascade_node_events_total{kind="errant"} > 0 unless cascade_node_events_total{kind="errant"} offset 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} held transactions outside the shard's history. It rebuilds itself; audit them with `cascade inspect`."

      - alert: CascadeShardDegraded
        expr: max by (shard) (cascade_controller_shard_healthy and on (instance) cascade:controller_informed) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has had warnings for 10 minutes. See `cascade status {{ $labels.shard }}`."

      # A single failover is routine, and raises no alert.
      - alert: CascadeFrequentPrimaryChanges
        expr: max by (shard) (changes(cascade_controller_shard_epoch[15m])) > 15
        keep_firing_for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} changed its primary at least {{ $value }} times in 15 minutes. See `cascade events`."

      - alert: CascadeAutomationPaused
        expr: max by (shard) (cascade_controller_shard_paused and on (instance) cascade:controller_informed) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The automation of shard {{ $labels.shard }} has been paused for an hour."

      - alert: CascadeControllerDown
        expr: up{job="cascade-controller"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} does not answer Prometheus. The store needs a majority of its members."

      - alert: CascadeReplicaLagging
        expr: cascade_node_lag_seconds > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} trails its primary by over 5 s. At max_staleness it refuses reads."

      - alert: CascadeSlowCommits
        expr: histogram_quantile(0.99, rate(cascade_executor_commit_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commit p99 on {{ $labels.instance }} is above 50 ms. Check the voters' disks and links."

      - alert: CascadeOverloaded
        expr: rate(cascade_requests_refused_total{reason="overload"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is shedding load."

      - alert: CascadeStorageStalling
        expr: rate(cascade_node_storage_stall_seconds_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Storage on {{ $labels.instance }} spends over 10% of its time waiting for background work."

      - alert: CascadeFiltersExceedMemoryBudget
        expr: cascade_node_storage_unloaded_filter_bytes > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The filters on {{ $labels.instance }} do not fit in memory, so payments read the disk. Raise memory_budget."

      - alert: CascadeStoreFillingUp
        expr: etcd_mvcc_db_total_size_in_bytes / etcd_server_quota_backend_bytes > 0.7 and on (instance) cascade_controller_store_reachable
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The store on {{ $labels.instance }} has used {{ $value | humanizePercentage }} of its quota. When it is full, operators' commands fail."

      - alert: CascadeAuthorityExpiring
        expr: min(cascade_node_authority_expiry_timestamp_seconds or cascade_controller_authority_expiry_timestamp_seconds) - time() < 180 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The cluster's certificate authority expires within 180 days, and every certificate with it. Replace the authority."

      - alert: CascadeCertificateExpiring
        expr: (cascade_node_certificate_expiry_timestamp_seconds or cascade_controller_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run `cascade init` and copy the new files."

      - alert: CascadeBackupStale
        # A time in the future comes from a wrong clock, and must not silence the alert.
        expr: min by (shard) (abs(time() - cascade_node_backup_timestamp_seconds)) > 300
        labels: {severity: critical}
        annotations:
          summary: "The last five minutes of shard {{ $labels.shard }} cannot be restored. See the log of cascade-backup."

      - alert: CascadeBackupSnapshotOld
        expr: min by (shard) (abs(time() - (cascade_node_backup_snapshot_timestamp_seconds > 0))) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The newest snapshot of shard {{ $labels.shard }} is over two days old. See the log of cascade-backup."

      - alert: CascadeBackupMissing
        expr: group by (shard) (cascade_node_commit_sequence) unless group by (shard) (cascade_node_backup_timestamp_seconds)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} is not backed up."
