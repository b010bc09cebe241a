package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/command"
)

// maxJournalPageSize bounds the entries of one response.
const maxJournalPageSize = 4 << 20

// readLinearizably calls read with a state that has every write that was committed before. It fails unless the node is the primary.
func (h *Host) readLinearizably(ctx context.Context, read func(storage.Reader) error) error {
	r := h.runtime.Load()
	if r == nil {
		return errOpening
	}
	// This call reads no channel, and returns once the voters have confirmed the epoch (C5).
	if err := r.executor.ExecuteCall(ctx, command.NewBarrierCall()); err != nil {
		return err
	}
	if commit := r.executor.Progress().Commit; !r.executor.WaitUntilApplied(ctx, commit) {
		return fmt.Errorf("apply sequence=%d: %w", commit, ctx.Err())
	}
	return r.engine.View(read)
}

// readOwnChannels omits the blocked amounts, which name accounts.
func (h *Host) readOwnChannels(ctx context.Context) (state channel.State, err error) {
	err = h.readLinearizably(ctx, func(reader storage.Reader) (err error) {
		state, err = command.ReadChannels(reader, h.spec.Shard)
		return err
	})
	state.Blocked = nil
	return state, err
}

func (h *Host) readOwnJournal(ctx context.Context, entries reconcile.Range) (batches []channel.Batch, err error) {
	err = h.readLinearizably(ctx, func(reader storage.Reader) (err error) {
		epoch := h.runtime.Load().executor.Progress().LeaderEpoch
		if entries.Heir != 0 {
			batches, err = h.journals.ReadInheritedJournal(reader, epoch, entries.ID, entries.After, maxJournalPageSize)
		} else {
			batches, err = h.journals.ReadJournal(reader, epoch, entries.ID, entries.IsInbound, entries.After, maxJournalPageSize)
		}
		return err
	})
	if errors.Is(err, command.ErrJournalExpired) {
		return nil, fmt.Errorf("%w: %w", jsonhttp.Errorf(http.StatusConflict, "shard=%d", h.spec.Shard), err)
	}
	return slices.DeleteFunc(batches, func(batch channel.Batch) bool { return batch.Previous.Number >= entries.Last }), err
}

// newChannelReader returns a reader of the ends of the channel id, on this node and on other shards' primaries.
func (h *Host) newChannelReader(ctx context.Context, id channel.ID) (reconcile.Reader, error) {
	routes, nodes := h.routes.Load(), h.newMemberClient()
	if routes == nil {
		return reconcile.Reader{}, errOpening
	}
	if !id.IsAmong(len(routes.Shards)) {
		return reconcile.Reader{}, jsonhttp.Errorf(http.StatusBadRequest, "channel=%s: expected two different shards below shard_count=%d", id, len(routes.Shards))
	}
	return reconcile.Reader{
		ReadState: func(shard int) (channel.State, error) {
			if shard == h.spec.Shard {
				return h.readOwnChannels(ctx)
			}
			return askPrimary(ctx, routes, shard, func(ctx context.Context, address string) (channel.State, error) {
				return nodes.GetChannels(ctx, address, id.Source+id.Destination-shard)
			})
		},
		ReadJournal: func(entries reconcile.Range) ([]channel.Batch, error) {
			if entries.GetShard() == h.spec.Shard {
				return h.readOwnJournal(ctx, entries)
			}
			return askPrimary(ctx, routes, entries.GetShard(), func(ctx context.Context, address string) ([]channel.Batch, error) {
				return nodes.ReadJournal(ctx, address, entries)
			})
		},
	}, nil
}

// askPrimary makes one request. Of its refusals only status 409 stays one, because the other node's routes may be out of date.
func askPrimary[Result any](ctx context.Context, routes *topology.Routes, shard int, request func(ctx context.Context, address string) (Result, error)) (result Result, err error) {
	if shard < 0 || shard >= len(routes.Shards) {
		return result, jsonhttp.Errorf(http.StatusBadRequest, "shard=%d: expected one below shard_count=%d", shard, len(routes.Shards))
	}
	route := routes.Shards[shard]
	primary, found := route.FindNode(route.Primary)
	if !found {
		return result, fmt.Errorf("this node knows no primary of shard=%d", shard)
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Default.ResponseTimeout)
	defer cancel()
	if result, err = request(ctx, primary.AdminAddress); err == nil {
		return result, nil
	}
	status := http.StatusBadGateway
	if response, isResponse := errors.AsType[*jsonhttp.Error](err); isResponse && response.StatusCode == http.StatusConflict {
		status = http.StatusConflict
	}
	return result, jsonhttp.Errorf(status, "ask primary=%s of shard=%d: %v", route.Primary, shard, err)
}
