# An example for a cluster from `cascade init`. The alert rules rely on the job names.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: cascade-controller
    scheme: https
    tls_config: &tls
      ca_file: /etc/prometheus/cascade/ca.crt
    basic_auth: &viewer
      username: viewer
      password_file: /etc/prometheus/cascade/viewer
    static_configs:
      - targets: ["control1:10000", "control2:10000", "control3:10000"]

  - job_name: cascade-node
    scheme: https
    tls_config: *tls
    basic_auth: *viewer
    # Written by:
    #   cascade status --json | jq '[.shards[] | .id as $shard | .nodes[] |
    #     {targets: [.admin_address], labels: {node: .id, zone, shard: "\($shard)"}}]'
    file_sd_configs:
      - files: [/etc/prometheus/cascade/nodes.json]
