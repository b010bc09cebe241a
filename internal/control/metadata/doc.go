// Package metadata keeps a cluster's records in etcd: each shard's record and
// layout, the routes that clients follow, and the controllers' own records.
//
// Keys are below /cascade/v1/CLUSTER/. The prefix carries the format version.
//
//	shards/N/identity       the store identity of the shard (S3)
//	shards/N/record         shard.Record
//	shards/N/layout         topology.Layout
//	shards/N/signed_layout    a controller's statement of the layout, written with it
//	shards/N/signed_recovery  a controller's statement of the last recovery, written with its record
//	routes/cluster          the shard count before the first split
//	routes/N/primary        the published primary, written with the record
//	routes/N/nodes          the members in S2 compression, written with the layout
//	routes/N/unavailable    the members that cannot serve reads
//	routes/N/source         the shard whose split creates this one, written with the layout
//	routes/N/slots          the slots that it has received, once the split has committed
//	boot/N/NODE             shard.BootRecord, left by format version 1
//	watermarks/N/           shard.Watermarks, left by format version 1
//	watermarks/N/marks      shard.StoredMarks
//	control/shard_limit     a number above that of every child shard
//	control/...             the controllers' leader, operations and events
//
// Every node watches its own shards/N/, and two of each shard watch all of routes/. The routes repeat
// only the parts of other records that change rarely, so a re-parent or an ack
// set change is sent to one shard and not to the whole fleet.
package metadata
