package node

import (
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/serving/command"
)

// Propose implements executor.Replicator.
func (r *ReplicaRuntime) Propose(epoch gtid.Epoch, first gtid.Sequence, count int, payload []byte) error {
	r.host.startShardClock(r.engine, true) // The time of a new record must not start it.
	return r.propose(frame.Header{Kind: frame.KindTransactions, Epoch: epoch, Count: count}, first, payload)
}

// ProposeChecksum implements executor.Replicator.
func (r *ReplicaRuntime) ProposeChecksum(epoch gtid.Epoch, first gtid.Sequence) error {
	return r.propose(frame.Header{Kind: frame.KindChecksum, Epoch: epoch, Count: 1}, first, nil)
}

// ProposeControlFrame implements executor.Replicator.
func (r *ReplicaRuntime) ProposeControlFrame(epoch gtid.Epoch, first gtid.Sequence) error {
	err := shard.ErrNotPrimary
	r.step(func(replica *protocol.Replica) { err = replica.ProposeControlFrame(epoch, first) })
	return err
}

func (r *ReplicaRuntime) propose(header frame.Header, first gtid.Sequence, payload []byte) error {
	err := shard.ErrNotPrimary
	// Copying and hashing megabytes within a step would delay heartbeats.
	if last := r.log.Last(); last.Sequence+1 == first && last.Epoch == header.Epoch {
		tracepoint.RecordNow(tracepoint.Sealed, last.Sequence, last.Sequence+gtid.Sequence(header.Count))
		header.Time = r.host.shardClock.ReadHybrid()
		proposed := frame.Build(last, header, payload)
		propose := (*protocol.Replica).Propose
		if header.Kind == frame.KindTransactions && command.IsBookkeeping(payload) {
			propose = (*protocol.Replica).ProposePeriodic
		}
		r.step(func(replica *protocol.Replica) { err = propose(replica, proposed) })
	}
	return err
}

// RequestConfirmation implements executor.Replicator.
func (r *ReplicaRuntime) RequestConfirmation(epoch gtid.Epoch) (round uint64, err error) {
	err = shard.ErrNotPrimary
	r.step(func(replica *protocol.Replica) { round, err = replica.RequestConfirmation(epoch) })
	return round, err
}
