package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/serving/command"
)

const (
	// maxJournalPageSize bounds the entries of one response.
	maxJournalPageSize = 4 << 20
	// maxRepairRequestSize holds, in base64, any entry that a frame has held.
	maxRepairRequestSize = 2 * frame.MaxPayloadSize
)

// registerReconciliation adds the routes of `cascade reconcile`. Status 409 means that no other primary would do better.
func (h *Host) registerReconciliation(mux *http.ServeMux) {
	mux.Handle("GET "+nodeapi.ChannelsPath, jsonhttp.Handle(h.serveChannels))
	mux.Handle("POST "+nodeapi.JournalPath, jsonhttp.Handle(h.serveJournal))
	mux.Handle("POST "+nodeapi.RepairPath, jsonhttp.Handle(h.serveRepair))
}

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

func (h *Host) serveChannels(request *http.Request) (state channel.State, err error) {
	peer, err := strconv.Atoi(request.URL.Query().Get("peer"))
	if err != nil {
		return state, jsonhttp.Errorf(http.StatusBadRequest, "parse parameter peer: %v", err)
	}
	err = h.readLinearizably(request.Context(), func(reader storage.Reader) (err error) {
		state, err = command.ReadChannels(reader, h.spec.Shard)
		return err
	})
	state.Outbound = slices.DeleteFunc(state.Outbound, func(end channel.Outbound) bool { return end.Destination != peer })
	state.Inbound = slices.DeleteFunc(state.Inbound, func(end channel.Inbound) bool { return end.Source != peer })
	return state, err
}

func (h *Host) serveJournal(request *http.Request) (batches []channel.Batch, err error) {
	entries, err := jsonhttp.Decode[reconcile.Range](request)
	if err != nil {
		return nil, err
	}
	err = h.readLinearizably(request.Context(), func(reader storage.Reader) (err error) {
		if entries.Heir != 0 {
			batches, err = command.ReadInheritedJournal(reader, entries.ID, entries.After, maxJournalPageSize)
		} else {
			batches, err = command.ReadJournal(reader, entries.ID, entries.IsInbound, entries.After, maxJournalPageSize)
		}
		return err
	})
	if errors.Is(err, command.ErrJournalExpired) {
		return nil, jsonhttp.Errorf(http.StatusConflict, "%v", err)
	}
	return slices.DeleteFunc(batches, func(batch channel.Batch) bool { return batch.Previous.Number >= entries.Last }), err
}

func (h *Host) serveRepair(request *http.Request) (result nodeapi.RepairResult, err error) {
	repair, err := jsonhttp.DecodeUpTo[nodeapi.RepairRequest](request, maxRepairRequestSize)
	if err != nil {
		return result, err
	}
	r, routes := h.runtime.Load(), h.routes.Load()
	if r == nil || routes == nil {
		return result, errOpening
	}
	var call *command.Call
	switch shardCount := len(routes.Shards); {
	case !repair.IsAmong(shardCount) || repair.HeirRange != nil && !repair.HeirRange.IsAmong(shardCount):
		err = fmt.Errorf("expected two different shards below shard_count=%d", shardCount)
	case repair.HeirRange != nil:
		call, err = command.NewHeirRepairCall(*repair.HeirRange, repair.Batch)
	case repair.Half == reconcile.HalfDebit && repair.Source == h.spec.Shard:
		call, err = command.NewRestoreCall(repair.ID, repair.Batch)
	case repair.Half == reconcile.HalfCredit && repair.Destination == h.spec.Shard:
		call, err = command.NewReplayCall(repair.ID, repair.Batch)
	default:
		err = fmt.Errorf("shard=%d does not execute half=%.16q", h.spec.Shard, repair.Half)
	}
	if err != nil {
		return result, jsonhttp.Errorf(http.StatusBadRequest, "repair channel=%s: %v", repair.ID, err)
	}
	outcome := call.GetChannelResult()
	for isDone := false; !isDone; isDone = !outcome.NeedsMoreSteps {
		if err := r.executor.ExecuteCall(request.Context(), call); err != nil {
			return result, err
		}
		if len(outcome.Overdrafts)+len(outcome.Unrecorded) > 0 {
			h.Logger.Warn("restored debits need attention", "channel", repair.ID, "overdrawn_accounts", outcome.Overdrafts, "unrecorded_payments", outcome.Unrecorded)
		}
		result.Overdrafts, result.Unrecorded = append(result.Overdrafts, outcome.Overdrafts...), append(result.Unrecorded, outcome.Unrecorded...)
	}
	if outcome.Err != nil {
		return result, jsonhttp.Errorf(http.StatusConflict, "%v", outcome.Err)
	}
	return result, nil
}
