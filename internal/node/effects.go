package node

import (
	"context"
	"fmt"
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/peer"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/replication/tree"
)

// recordStore is the part of the store that a replica reads and writes.
type recordStore interface {
	ReadBoot(ctx context.Context, shardID int, nodeID string) (shard.BootView, error)
	SwapShard(ctx context.Context, shardID int, record shard.Record) (shard.Record, error)
	RaiseMarks(ctx context.Context, shardID int, marks shard.StoredMarks) error
}

// effects implements protocol.Effects. Its methods run under the runtime's
// mutex, so each hands its work to a goroutine.
type effects struct {
	*peer.Transport
	runtime *ReplicaRuntime
}

func (e effects) SaveState(state shard.DurableState) {
	e.runtime.spawn(func(context.Context) error {
		if err := e.runtime.host.directory.SaveState(state); err != nil {
			return fmt.Errorf("save the durable state: %w", err) // D5
		}
		e.runtime.step(func(replica *protocol.Replica) { replica.HandleStateSaved(state) })
		return nil
	})
}

func (e effects) TruncateLog(sequence gtid.Sequence) {
	e.runtime.spawn(func(context.Context) error {
		if err := e.runtime.log.Truncate(sequence); err != nil {
			return fmt.Errorf("truncate the log after sequence=%d: %w", sequence, err)
		}
		e.runtime.step((*protocol.Replica).HandleTruncated)
		return nil
	})
}

func (e effects) CompareLog(candidate string, query protocol.LogQuery) {
	e.runtime.spawn(func(context.Context) error {
		report := query.Compare(e.runtime.host.NodeID, e.runtime.log)
		e.runtime.step(func(replica *protocol.Replica) { replica.HandleLogCompared(candidate, report) })
		return nil
	})
}

func (e effects) Rebuild(donors []string) {
	e.runtime.spawn(func(ctx context.Context) error { return e.runtime.rebuild(ctx, donors) })
}

func (e effects) CancelRebuild() { e.runtime.stop(lifecycle.RestartUnchanged("cancel the rebuild")) }

func (h *Host) isInOtherRegion(adminAddress string) bool {
	for _, spec := range append(h.listOtherMembers(), h.listSourceNodes()...) {
		if spec.AdminAddress == adminAddress {
			return spec.Region != h.spec.Region
		}
	}
	return false
}

func (e effects) ReadBoot() {
	callStore(e.runtime, (*protocol.Replica).HandleBootView, func(ctx context.Context) (shard.BootView, error) {
		// Without routes the node could lead, and yet answer no client.
		select {
		case <-e.runtime.host.routesKnown:
		case <-ctx.Done():
			return shard.BootView{}, fmt.Errorf("wait for the cluster's routes: %w", ctx.Err())
		}
		return e.runtime.host.records.ReadBoot(ctx, e.runtime.host.spec.Shard, e.runtime.host.NodeID)
	})
}

func (e effects) SwapShard(record shard.Record) {
	callStore(e.runtime, (*protocol.Replica).HandleRecord, func(ctx context.Context) (shard.Record, error) {
		return e.runtime.host.records.SwapShard(ctx, e.runtime.host.spec.Shard, record)
	})
}

func (e effects) RaiseMarks(marks shard.StoredMarks) {
	callStore(e.runtime, func(*protocol.Replica, struct{}) {}, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, e.runtime.host.records.RaiseMarks(ctx, e.runtime.host.spec.Shard, marks)
	})
}

// callStore passes the result of request to handle. The protocol repeats a
// request that fails. A request may outlast its first repetitions, so that a
// distant or slow store still answers.
func callStore[T any](r *ReplicaRuntime, handle func(*protocol.Replica, T), request func(context.Context) (T, error)) {
	const timeout = 4 * protocol.StoreTimeout
	r.spawn(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		result, err := request(ctx)
		if err != nil {
			r.host.metrics.storeFailures.Inc()
			r.host.Logger.Debug("store request failed", "error", err)
			return nil
		}
		r.step(func(replica *protocol.Replica) { handle(replica, result) })
		return nil
	})
}

func (e effects) Publish(progress shard.Progress, state tree.ParentState) {
	e.PublishParentState(state)
	if progress == e.runtime.progress {
		return
	}
	if ownership := progress.CommittedOwnership; ownership != e.runtime.progress.CommittedOwnership {
		e.runtime.host.routes.ObserveForks(ownership.ListForks())
		e.runtime.executor.ObserveOwnership(ownership)
	}
	if progress.Commit != e.runtime.progress.Commit {
		if progress.LeaderEpoch != 0 {
			tracepoint.RecordNow(tracepoint.Committed, e.runtime.progress.Commit, progress.Commit)
		}
		e.runtime.commit.Store(uint64(progress.Commit))
		e.runtime.committed.Notify()
	}
	e.runtime.progress = progress
	e.runtime.executor.Observe(progress)
}

func (e effects) Report(event shard.Event) {
	now := time.Now()
	if tracepoint.Record(tracepoint.Event, e.runtime.host.spec.Shard, event.Epoch, now, string(event.Kind)); event.Duration > 0 {
		tracepoint.Record(tracepoint.Event, e.runtime.host.spec.Shard, event.Epoch, now.Add(-event.Duration), tracepoint.PrimaryHeard)
	}
	e.runtime.host.events.add(event)
	e.runtime.host.metrics.observeEvent(event)
	e.runtime.host.Logger.Info(string(event.Kind), "epoch", event.Epoch, "detail", event.Detail)
}
