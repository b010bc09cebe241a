package node

import (
	"context"
	"fmt"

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

// effects implements protocol.Effects. Its methods run under the instance's
// mutex, so each hands its work to a goroutine.
type effects struct {
	*peer.Transport
	i *instance
}

func (e effects) SaveState(state shard.DurableState) {
	e.i.spawn(func(context.Context) error {
		if err := e.i.directory.SaveState(state); err != nil {
			return fmt.Errorf("save the durable state: %w", err) // D5
		}
		e.i.step(func(replica *protocol.Replica) { replica.HandleStateSaved(state) })
		return nil
	})
}

func (e effects) TruncateLog(sequence gtid.Sequence) {
	e.i.spawn(func(context.Context) error {
		if err := e.i.log.Truncate(sequence); err != nil {
			return fmt.Errorf("truncate the log after sequence=%d: %w", sequence, err)
		}
		e.i.step((*protocol.Replica).HandleTruncated)
		return nil
	})
}

func (e effects) CompareLog(candidate string, query protocol.LogQuery) {
	e.i.spawn(func(context.Context) error {
		report := query.Compare(e.i.NodeID, e.i.log)
		e.i.step(func(replica *protocol.Replica) { replica.HandleLogCompared(candidate, report) })
		return nil
	})
}

func (e effects) Rebuild(donors []string) {
	e.i.spawn(func(ctx context.Context) error { return e.i.rebuild(ctx, donors) })
}

func (e effects) CancelRebuild() { e.i.stop(lifecycle.RestartUnchanged("cancel the rebuild")) }

func (n *node) isInOtherRegion(adminAddress string) bool {
	for _, spec := range n.view.Load().Nodes {
		if spec.AdminAddress == adminAddress {
			return spec.Region != n.spec.Region
		}
	}
	return false
}

func (e effects) ReadBoot() {
	callStore(e.i, (*protocol.Replica).HandleBootView, func(ctx context.Context) (shard.BootView, error) {
		// Without routes the node could lead, and yet answer no client.
		select {
		case <-e.i.routesKnown:
		case <-ctx.Done():
			return shard.BootView{}, fmt.Errorf("wait for the cluster's routes: %w", ctx.Err())
		}
		return e.i.records.ReadBoot(ctx, e.i.spec.Shard, e.i.NodeID)
	})
}

func (e effects) SwapShard(record shard.Record) {
	callStore(e.i, (*protocol.Replica).HandleRecord, func(ctx context.Context) (shard.Record, error) {
		return e.i.records.SwapShard(ctx, e.i.spec.Shard, record)
	})
}

func (e effects) RaiseMarks(marks shard.StoredMarks) {
	callStore(e.i, func(*protocol.Replica, struct{}) {}, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, e.i.records.RaiseMarks(ctx, e.i.spec.Shard, marks)
	})
}

// callStore passes the result of request to handle. The protocol repeats a
// request that fails. A request may outlast its first repetitions, so that a
// distant or slow store still answers.
func callStore[T any](i *instance, handle func(*protocol.Replica, T), request func(context.Context) (T, error)) {
	const timeout = 4 * protocol.StoreTimeout
	i.spawn(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		result, err := request(ctx)
		if err != nil {
			i.metrics.storeFailures.Inc()
			i.Logger.Debug("store request failed", "error", err)
			return nil
		}
		i.step(func(replica *protocol.Replica) { handle(replica, result) })
		return nil
	})
}

func (e effects) Publish(progress shard.Progress, state tree.ParentState) {
	e.PublishParentState(state)
	if progress == e.i.progress {
		return
	}
	if progress.Commit != e.i.progress.Commit {
		e.i.commit.Store(uint64(progress.Commit))
		e.i.committed.Notify()
	}
	e.i.progress = progress
	e.i.executor.Observe(progress)
}

func (e effects) Report(event shard.Event) {
	e.i.events.add(event)
	e.i.metrics.observeEvent(event)
	e.i.Logger.Info(string(event.Kind), "epoch", event.Epoch, "detail", event.Detail)
}
