version: 1
cluster_id: payments
shard_count: 1
rule: majority
settings:
  memory_budget: 512MiB
  failure_timeout: 500ms
controllers:
  - id: c1
    host: db1
    zone: a
    region: home
    admin: 127.0.0.1:10000
    store_client: 127.0.0.1:10001
    store_peer: 127.0.0.1:10002
nodes:
  - &voter
    id: v1
    shard: "0"
    role: voter
    host: db1
    zone: a
    region: home
    client: {address: db1.example.net:7000, listen: 0.0.0.0:7000}
    peer: 127.0.0.1:8000
    admin: 127.0.0.1:9000
  - <<: *voter
    id: v2
    host: db2
    zone: b
    data_directory: /var/lib/cascade/v2
    client: 127.0.0.1:7001
    peer: 127.0.0.1:8001
    admin: 127.0.0.1:9001
