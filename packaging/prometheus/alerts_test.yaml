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
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing", alertname=~"CascadeBackup.*"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="CascadeBackupStale", shard="1"}', value: 1}
          - {labels: '{alertname="CascadeBackupMissing", shard="2"}', value: 1}
