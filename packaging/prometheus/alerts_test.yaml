# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 10s

tests:
  - name: a failover is silent, an outage is not, and one isolated controller decides nothing
    interval: 10s
    input_series:
      - {series: 'cascade_controller_store_reachable{instance="c1"}', values: 1x12}
      - {series: 'cascade_controller_store_reachable{instance="c2"}', values: 0x12}
      - {series: 'cascade_controller_shard_writable{instance="c1", shard="0"}', values: 1x10 0 0}
      - {series: 'cascade_controller_shard_writable{instance="c1", shard="1"}', values: 1 0x11}
      - {series: 'cascade_controller_shard_writable{instance="c1", shard="2"}', values: 1x12}
      - {series: 'cascade_controller_shard_writable{instance="c2", shard="2"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CascadeShardNotWritable", shard="1"}', value: 1}

  - name: controllers that are cut off from the voters claim no outage
    interval: 10s
    input_series:
      - {series: 'cascade_controller_store_reachable{instance="c1"}', values: 1x12}
      - {series: 'cascade_controller_shard_writable{instance="c1", shard="0"}', values: 1 0x11}
      - {series: 'cascade_controller_shard_unknown{instance="c1", shard="0"}', values: 0 1x11}
      - {series: 'cascade_controller_shard_writable{instance="c1", shard="1"}', values: 1 0x11}
      - {series: 'cascade_controller_shard_unknown{instance="c1", shard="1"}', values: 0 1x11}
      - {series: 'cascade_controller_shard_writable{instance="c2", shard="1"}', values: 1 0x11}
      - {series: 'cascade_controller_shard_unknown{instance="c2", shard="1"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CascadeShardStateUnknown", shard="0"}', value: 1}
          - {labels: '{alertname="CascadeShardNotWritable", shard="1"}', value: 1}

  - name: no controller is left, and a node's first errant event is reported
    interval: 10s
    input_series:
      - {series: 'cascade_node_events_total{instance="n1", kind="errant"}', values: _ _ 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CascadeStoreUnavailable"}', value: 1}
          - {labels: '{alertname="CascadeErrantNode"}', value: 1}

  - name: a controller's certificates and quota are watched, and an unrelated etcd is not
    interval: 1m
    input_series:
      - {series: 'cascade_controller_store_reachable{instance="c1"}', values: 1x10}
      - {series: 'cascade_controller_certificate_expiry_timestamp_seconds{instance="c1"}', values: 86400x10}
      - {series: 'cascade_controller_authority_expiry_timestamp_seconds{instance="c1"}', values: 8640000x10}
      - {series: 'cascade_node_certificate_expiry_timestamp_seconds{instance="n1"}', values: 8640000x10}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{instance="c1"}', values: 80x10}
      - {series: 'etcd_server_quota_backend_bytes{instance="c1"}', values: 100x10}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{instance="other"}', values: 90x10}
      - {series: 'etcd_server_quota_backend_bytes{instance="other"}', values: 100x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~".*(Expiring|StoreFillingUp)"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CascadeStoreFillingUp", instance="c1"}', value: 1}
          - {labels: '{alertname="CascadeCertificateExpiring", instance="c1"}', value: 1}
          - {labels: '{alertname="CascadeAuthorityExpiring"}', value: 1}

  - name: a stopped and a missing backup are reported, and a node that missed a report is not
    interval: 1m
    input_series:
      - {series: 'cascade_node_commit_sequence{instance="n1", shard="0"}', values: 1x70}
      - {series: 'cascade_node_backup_timestamp_seconds{instance="n1", shard="0"}', values: 0+60x70}
      - {series: 'cascade_node_backup_timestamp_seconds{instance="n2", shard="0"}', values: 0x70}
      - {series: 'cascade_node_backup_timestamp_seconds{instance="n3", shard="1"}', values: 0x70}
      - {series: 'cascade_node_commit_sequence{instance="n4", shard="2"}', values: 1x70}
      - {series: 'cascade_node_backup_timestamp_seconds{instance="n5", shard="3"}', values: 86400x70} # In the future.
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing", alertname=~"CascadeBackup.*"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="CascadeBackupStale", shard="1"}', value: 1}
          - {labels: '{alertname="CascadeBackupStale", shard="3"}', value: 1}
          - {labels: '{alertname="CascadeBackupMissing", shard="2"}', value: 1}

  - name: a partitioned controller neither hides a risk nor invents one
    interval: 1m
    input_series:
      - {series: 'cascade_controller_store_reachable{instance="c1"}', values: 1x10}
      - {series: 'cascade_controller_store_reachable{instance="c2"}', values: 0x10}
      - {series: 'cascade_controller_shard_writable{instance="c1", shard="0"}', values: 1x10}
      - {series: 'cascade_controller_shard_ack_set_size{instance="c1", shard="0"}', values: 2x10}
      - {series: 'cascade_controller_shard_tolerated_node_failures{instance="c1", shard="0"}', values: 0x10}
      - {series: 'cascade_controller_shard_writable{instance="c2", shard="0"}', values: 0x10}
      - {series: 'cascade_controller_shard_ack_set_size{instance="c2", shard="0"}', values: 5x10}
      - {series: 'cascade_controller_shard_tolerated_node_failures{instance="c2", shard="0"}', values: 0x10}
      - {series: 'cascade_controller_shard_writable{instance="c1", shard="1"}', values: 1x10}
      - {series: 'cascade_controller_shard_ack_set_size{instance="c1", shard="1"}', values: 5x10}
      - {series: 'cascade_controller_shard_tolerated_node_failures{instance="c1", shard="1"}', values: 2x10}
      - {series: 'cascade_controller_shard_writable{instance="c2", shard="1"}', values: 0x10}
      - {series: 'cascade_controller_shard_ack_set_size{instance="c2", shard="1"}', values: 2x10}
      - {series: 'cascade_controller_shard_tolerated_node_failures{instance="c2", shard="1"}', values: 0x10}
      - {series: 'cascade_controller_shard_writable{instance="c1", shard="2"}', values: 1x10}
      - {series: 'cascade_controller_shard_ack_set_size{instance="c1", shard="2"}', values: 5x10}
      - {series: 'cascade_controller_shard_tolerated_node_failures{instance="c1", shard="2"}', values: 0x10}
      - {series: 'cascade_controller_shard_writable{instance="c2", shard="2"}', values: 1x10}
      - {series: 'cascade_controller_shard_ack_set_size{instance="c2", shard="2"}', values: 5x10}
      - {series: 'cascade_controller_shard_tolerated_node_failures{instance="c2", shard="2"}', values: 2x10}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CascadeAckSetSmall", shard="0"}', value: 1}
          - {labels: '{alertname="CascadeShardSurvivesNoFailure", shard="0"}', value: 1}
          - {labels: '{alertname="CascadeShardSurvivesNoFailure", shard="2"}', value: 1}

  - name: a disk raises one alert for all its nodes, and only continuous failovers raise any
    interval: 30s
    input_series:
      - {series: 'cascade_controller_store_reachable{instance="c1"}', values: 1x40}
      - {series: 'cascade_controller_store_tolerated_node_failures{instance="c1"}', values: 0x40}
      - {series: 'cascade_node_disk_space_level{instance="db1:9000"}', values: 1x40}
      - {series: 'cascade_node_disk_space_level{instance="db1:9001"}', values: 1x40}
      - {series: 'cascade_node_disk_space_level{instance="db2:9000"}', values: 2x40}
      - {series: 'cascade_node_disk_space_level{instance="db3:9000"}', values: 0x40}
      - {series: 'cascade_node_storage_damage_total{instance="db3:9000"}', values: 0 1x39}
      - {series: 'cascade_controller_shard_epoch{instance="c1", shard="0"}', values: 8+8x40}
      - {series: 'cascade_controller_shard_epoch{instance="c1", shard="1"}', values: 8x20 16+8x8 80x10}
    promql_expr_test:
      - expr: count by (alertname, host, shard) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="CascadeDiskSpaceLow", host="db1"}', value: 1}
          - {labels: '{alertname="CascadeDiskFull", host="db2"}', value: 1}
          - {labels: '{alertname="CascadeDiskDamaged"}', value: 1}
          - {labels: '{alertname="CascadeStoreSurvivesNoFailure"}', value: 1}
          - {labels: '{alertname="CascadeFrequentPrimaryChanges", shard="0"}', value: 1}

  - name: a wrong clock raises one alert for its host
    interval: 30s
    input_series:
      - {series: 'cascade_controller_store_reachable{instance="c1"}', values: 1x20}
      - {series: 'cascade_node_clock_seconds{instance="db1:9000"}', values: 60+30x20}
      - {series: 'cascade_node_clock_seconds{instance="db1:9001"}', values: 60+30x20}
      - {series: 'cascade_node_clock_seconds{instance="db2:9000"}', values: 1+30x20}
      - {series: 'cascade_node_steady_clock_offset_seconds{instance="db2:9000"}', values: -7200x20}
      - {series: 'cascade_node_state{instance="db2:9000", role="primary", state="leading"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, host) (ALERTS{alertstate="firing", alertname=~".*Clock.*"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CascadeClockOffset", host="db1"}', value: 1}
          - {labels: '{alertname="CascadeSteadyClockOffset"}', value: 1}

  - name: a dead destination raises one alert, whatever the number of its sources
    interval: 30s
    input_series:
      - {series: 'cascade_node_channel_delay_seconds{instance="db1:9000", destination="2"}', values: 0+30x10}
      - {series: 'cascade_node_channel_delay_seconds{instance="db2:9000", destination="2"}', values: 0+30x10}
      - {series: 'cascade_node_channel_delay_seconds{instance="db2:9000", destination="3"}', values: 1x10}
      - {series: 'cascade_node_channel_stopped{instance="db1:9000", destination="4", reason="lost_debits"}', values: 1x10}
      - {series: 'cascade_node_channel_stopped{instance="db1:9000", destination="5", reason="unconfirmed"}', values: 1x10}
      - {series: 'cascade_node_blocked_amounts{instance="db1:9000"}', values: 2x10}
      - {series: 'cascade_node_channel_settlement_delay_seconds{instance="db1:9000", destination="6"}', values: 0+30x10}
    promql_expr_test:
      - expr: count by (alertname, destination, reason) (ALERTS{alertstate="firing", alertname=~".*(Channel|Payments|Amounts).*"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="CascadePaymentsWaiting", destination="2"}', value: 1}
          - {labels: '{alertname="CascadeChannelStopped", reason="lost_debits"}', value: 1}
          - {labels: '{alertname="CascadeAmountsBlocked"}', value: 1}
          - {labels: '{alertname="CascadePaymentsUnsettled"}', value: 1}
