package node

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/serving/command"
)

// registerReconciliation adds the routes of `cascade reconcile`. Status 409 means that no other primary would do better.
func (h *Host) registerReconciliation(mux *http.ServeMux) {
	mux.Handle("GET "+nodeapi.ChannelsPath, jsonhttp.Handle(h.serveChannels))
	mux.Handle("POST "+nodeapi.JournalPath, jsonhttp.Handle(h.serveJournal))
	mux.Handle("POST "+nodeapi.AuditPath, jsonhttp.Handle(h.serveAudit))
	mux.Handle("POST "+nodeapi.HalfPaymentsPath, jsonhttp.Handle(h.serveHalfPayments))
	mux.Handle("POST "+nodeapi.RepairPath, jsonhttp.Handle(h.serveRepair))
	mux.Handle("POST "+nodeapi.RepairWarningsPath, jsonhttp.Handle(h.serveRepairWarnings))
}

func (h *Host) serveChannels(request *http.Request) (channel.State, error) {
	if !request.URL.Query().Has("peer") {
		return h.readOwnChannels(request.Context())
	}
	peer, err := strconv.Atoi(request.URL.Query().Get("peer"))
	if err != nil {
		return channel.State{}, jsonhttp.Errorf(http.StatusBadRequest, "parse parameter peer: %v", err)
	}
	state, err := h.readOwnChannels(request.Context())
	state.Outbound = slices.DeleteFunc(state.Outbound, func(end channel.Outbound) bool { return end.Destination != peer })
	state.Inbound = slices.DeleteFunc(state.Inbound, func(end channel.Inbound) bool { return end.Source != peer })
	return state, err
}

func (h *Host) serveJournal(request *http.Request) ([]channel.Batch, error) {
	entries, err := jsonhttp.Decode[reconcile.Range](request)
	if err == nil {
		err = h.checkJournalCaller(request, entries.ID)
	}
	if err != nil {
		return nil, err
	}
	return h.readOwnJournal(request.Context(), entries)
}

func (h *Host) serveAudit(request *http.Request) (result reconcile.Result, err error) {
	id, err := jsonhttp.Decode[channel.ID](request)
	if err != nil {
		return result, err
	}
	reader, err := h.newChannelReader(request.Context(), id)
	if err != nil {
		return result, err
	}
	if id.Source != h.spec.Shard {
		return result, jsonhttp.Errorf(http.StatusBadRequest, "channel=%s does not start at shard=%d", id, h.spec.Shard)
	}
	r := h.runtime.Load()
	if r == nil {
		return result, errOpening
	}
	epoch := r.executor.Progress().LeaderEpoch
	if epoch == 0 {
		return result, fmt.Errorf("node=%s is not the primary", h.NodeID)
	}
	if result, err = reader.AuditChannel(id, epoch); errors.Is(err, reconcile.ErrDiverged) || errors.Is(err, reconcile.ErrEntryMissing) {
		return result, jsonhttp.Errorf(http.StatusConflict, "%v", err)
	}
	return result, err
}

// takeBatches reads the start of unread, and removes it from that range.
func takeBatches(reader reconcile.Reader, unread *reconcile.Range) ([]channel.Batch, error) {
	batches, err := reader.ReadJournal(*unread)
	if err != nil {
		return nil, err
	}
	if batches, err = unread.Take(batches); err != nil {
		return nil, jsonhttp.Errorf(http.StatusConflict, "%v", err)
	}
	return batches, nil
}

// serveHalfPayments reads both ends itself, since its caller may see only the payments that one of them lacks.
func (h *Host) serveHalfPayments(request *http.Request) (page reconcile.HalfPaymentPage, err error) {
	loss, err := jsonhttp.Decode[reconcile.Loss](request)
	if err != nil {
		return page, err
	}
	reader, err := h.newChannelReader(request.Context(), loss.ID)
	if err != nil {
		return page, err
	}
	cut, _, err := reader.ReadCut(loss.ID)
	if err != nil {
		return page, err
	}
	mayHaveLost := cut.MayHaveLost(loss.Range, h.routes.Load().GetPublishedEpoch)
	if loss.IsReversal {
		reversal, err := reader.FindReversal(loss.ID, cut)
		if err != nil {
			return page, err
		}
		mayHaveLost = reversal != nil && loss.IsInbound && loss.Heir == 0 && reversal.After <= loss.After && loss.Last <= reversal.Last
	}
	if loss.IsEmpty() || !mayHaveLost {
		return page, jsonhttp.Errorf(http.StatusConflict, "channel=%s does not lack the entries after=%d up to last=%d; half payments are listed only before their repair", loss.ID, loss.After, loss.Last)
	}
	batches, err := takeBatches(reader, &loss.Range)
	for _, batch := range batches {
		page.Payments = append(page.Payments, loss.ListHalfPayments(batch)...)
	}
	page.Last = loss.After
	return page, err
}

// prepareRepair returns the constructor of the calls of repair. It takes nothing on trust but the choice of a genuine range.
func (h *Host) prepareRepair(reader reconcile.Reader, repair nodeapi.RepairRequest) (func(channel.Batch) (*command.Call, error), error) {
	isDestinationJournal := repair.IsInbound && repair.Heir == 0
	switch {
	case repair.HeirRange != nil && repair.HeirRange.ID == repair.ID && isDestinationJournal:
		ancestor, err := reader.ReadState(repair.HeirRange.GetShard())
		if err != nil {
			return nil, err
		}
		required := ancestor.HeirRanges.Find(*repair.HeirRange)
		if required.After > repair.After || required.Last < repair.Last {
			return nil, jsonhttp.Errorf(http.StatusConflict, "shard=%d does not require the entries after=%d up to last=%d of its heirs", required.GetShard(), repair.After, repair.Last)
		}
		return func(batch channel.Batch) (*command.Call, error) { return command.NewHeirRepairCall(required, batch) }, nil
	case repair.HeirRange == nil && repair.Half == reconcile.HalfDebit && repair.Source == h.spec.Shard && isDestinationJournal:
		return func(batch channel.Batch) (*command.Call, error) { return command.NewRestoreCall(repair.ID, batch) }, nil
	case repair.HeirRange == nil && repair.Half == reconcile.HalfCredit && repair.Destination == h.spec.Shard && repair.IsInbound == (repair.Heir != 0):
		return func(batch channel.Batch) (*command.Call, error) { return command.NewReplayCall(repair.ID, batch) }, nil
	}
	return nil, jsonhttp.Errorf(http.StatusBadRequest, "repair channel=%s: shard=%d does not execute half=%.16q from that journal", repair.ID, h.spec.Shard, repair.Half)
}

// serveRepair answers after half of the caller's timeout, with the part that it has repaired.
func (h *Host) serveRepair(request *http.Request) (result nodeapi.RepairResult, err error) {
	deadline := time.Now().Add(timeouts.Default.ResponseTimeout / 2)
	repair, err := jsonhttp.Decode[nodeapi.RepairRequest](request)
	if err != nil {
		return result, err
	}
	reader, err := h.newChannelReader(request.Context(), repair.ID)
	if err != nil {
		return result, err
	}
	if repair.IsReversal && repair.Destination == h.spec.Shard {
		return nodeapi.RepairResult{Last: repair.Last}, reader.Reverse(repair.ID, func(applied channel.Position, kept uint64) (channel.Position, error) {
			call := command.NewRewindCall(repair.ID, applied, kept)
			if err := h.executeRepair(request, call); err != nil {
				return applied, err
			}
			return call.GetChannelResult().Receipt.Applied, nil
		})
	}
	newCall, err := h.prepareRepair(reader, repair)
	batches := []channel.Batch{{}}
	if err == nil && (!repair.IsEmpty() || repair.HeirRange != nil || repair.Half != reconcile.HalfCredit) {
		batches, err = takeBatches(reader, &repair.Range)
	}
	if err != nil {
		return result, err
	}
	result.Last = repair.After
	for index, batch := range batches {
		if index > 0 && time.Now().After(deadline) {
			result.Last = batch.Previous.Number
			break
		}
		call, err := newCall(batch)
		if err != nil {
			return result, jsonhttp.Errorf(http.StatusConflict, "repair channel=%s: %v", repair.ID, err)
		}
		if err := h.executeRepair(request, call); err != nil {
			return result, err
		}
	}
	return result, nil
}

func (h *Host) executeRepair(request *http.Request, call *command.Call) error {
	r := h.runtime.Load()
	if r == nil {
		return errOpening
	}
	outcome := call.GetChannelResult()
	for isDone := false; !isDone; isDone = !outcome.NeedsMoreSteps {
		if err := r.executor.ExecuteCall(request.Context(), call); err != nil {
			return err
		}
	}
	if outcome.Err != nil {
		return jsonhttp.Errorf(http.StatusConflict, "%v", outcome.Err)
	}
	return nil
}

func (h *Host) serveRepairWarnings(request *http.Request) (page channel.RepairWarningPage, err error) {
	asked, err := jsonhttp.Decode[channel.RepairWarningRequest](request)
	if err != nil {
		return page, err
	}
	call := command.NewRepairWarningsCall(asked.Cursor)
	if err := h.executeRepair(request, call); err != nil {
		return page, err
	}
	return call.GetChannelResult().Warnings, nil
}
