version: 1
cluster_id: payments
shard_count: 64
controllers:
  - {id: c1, host: control1, zone: a, region: home,
     admin: "control1:10000", store_client: "control1:10001", store_peer: "control1:10002"}
hosts:
  - &voter {host: db1, zone: a, region: home, role: voter, data_directory: /var/lib/cascade}
  - {<<: *voter, host: db2, zone: b, address: 192.0.2.2}
  - {<<: *voter, host: db3, zone: c, address: "2001:db8::3", listen: "::", base_port: 20000}
  - {<<: *voter, host: read1, role: reader, node_name: reader1, shards: [0, 5]}
