package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
)

// maxConcurrentAudits limits the channels that one step reads at a time.
const maxConcurrentAudits = 8

// reconcileShard checks the channels that start at the step's shard, and repairs them if the request says so.
func (t *task) reconcileShard(ctx context.Context) error {
	shards, err := t.fleet.readAll(ctx)
	if err != nil {
		return err
	}
	destinations := slices.DeleteFunc(slices.Sorted(maps.Keys(shards)), func(id int) bool { return id == t.step.Shard || !shards[id].Exists() })
	audits, errs := make([]channelAudit, len(destinations)), make([]error, len(destinations))
	t.setDetail(fmt.Sprintf("comparing the ends of %d channels", len(destinations)))
	var group errgroup.Group
	group.SetLimit(maxConcurrentAudits)
	for index, destination := range destinations {
		group.Go(func() error {
			audits[index], errs[index] = t.auditChannel(ctx, channel.ID{Source: t.step.Shard, Destination: destination})
			return nil
		})
	}
	_ = group.Wait() // Each channel has its own error, and the others are still repaired.
	var report adminapi.Reconciliation
	if t.step.Reconciliation != nil { // An earlier leader may have repaired all or part of these.
		report.Losses = slices.Clone(t.step.Reconciliation.Losses)
	}
	for _, audit := range audits {
		if audit.loss != nil && findLoss(report.Losses, audit.loss.Destination) == nil {
			report.Losses = append(report.Losses, adminapi.ChannelLoss{Loss: *audit.loss})
		}
	}
	t.publishReconciliation(report)
	t.saveProgress(ctx) // A repair removes the evidence of its loss.
	var failures []error
	for index, destination := range destinations {
		id, audit, err := channel.ID{Source: t.step.Shard, Destination: destination}, &audits[index], errs[index]
		if loss := findLoss(report.Losses, destination); err == nil && t.request.Repair && (loss != nil || audit.outbound.Stop == channel.StopFenced || audit.awaitsReceipt) {
			err = t.repairChannel(ctx, id, audit, cmp.Or(loss, new(adminapi.ChannelLoss)))
		}
		if err == nil {
			report.Add(audit.totals)
			report.BlockedCount, err = audit.held.BlockedCount, audit.checkHealth()
		}
		if t.publishReconciliation(report); err != nil {
			failures = append(failures, fmt.Errorf("channel=%s: %w", id, err))
		}
	}
	if err := t.checkSharedHistory(ctx, shards); err != nil {
		failures = append([]error{err}, failures...) // JoinErrors keeps only the first ones.
	}
	if len(failures) > 0 {
		return planner.JoinErrors(failures)
	}
	return nil
}

func findLoss(losses []adminapi.ChannelLoss, destination int) *adminapi.ChannelLoss {
	if index := slices.IndexFunc(losses, func(loss adminapi.ChannelLoss) bool { return loss.Destination == destination }); index >= 0 {
		return &losses[index]
	}
	return nil
}

// publishReconciliation shares a copy, because another goroutine stores the steps.
func (t *task) publishReconciliation(report adminapi.Reconciliation) {
	report.Losses = slices.Clone(report.Losses)
	t.step.Reconciliation = &report
	t.publish()
}

// checkHealth accepts a channel that has agreeing ends and is stopped for a loss, because the source reopens it by itself.
func (a *channelAudit) checkHealth() error {
	switch stop := a.outbound.Stop; {
	case a.loss != nil:
		return fmt.Errorf("%d payments have lost their %s; run `cascade reconcile --repair`", a.loss.Count, a.loss.Half)
	case stop == channel.StopFenced:
		return errors.New("the destination has heard from a later epoch of the source; run `cascade reconcile --repair`")
	case stop == channel.StopDiverged:
		return reconcile.ErrDiverged
	}
	return nil
}

// repairChannel returns once audit shows no loss, and the source has reopened the channel and settled the entries of report.
func (t *task) repairChannel(ctx context.Context, id channel.ID, audit *channelAudit, report *adminapi.ChannelLoss) (err error) {
	for audit.loss != nil || audit.outbound.Stop != "" || audit.awaitsReceipt || audit.outbound.Settled.Number < report.Last {
		switch t.setDetail(fmt.Sprintf("waiting for channel %s to reopen", id)); {
		case audit.loss != nil:
			err = t.applyRepairs(ctx, *audit.loss, report)
		case audit.outbound.Stop == channel.StopFenced:
			_, err = t.sendRepair(ctx, nodeapi.RepairRequest{ID: id, Half: reconcile.HalfCredit})
		case audit.outbound.Stop == channel.StopDiverged && audit.awaitsReceipt: // The source has not seen the repair yet.
		default:
			err = audit.checkHealth()
		}
		if err != nil || !wakeup.Sleep(ctx, maxCheckInterval) {
			return cmp.Or(err, ctx.Err())
		}
		if *audit, err = t.auditChannel(ctx, id); err != nil {
			return err
		}
	}
	report.IsRepaired = true
	return nil
}

func (t *task) applyRepairs(ctx context.Context, loss reconcile.Loss, report *adminapi.ChannelLoss) error {
	for unread := loss.Range; !unread.IsEmpty(); {
		t.setDetail(fmt.Sprintf("repairing lost %ss of channel %s: %d entries remain", loss.Half, loss.ID, unread.Last-unread.After))
		batches, err := t.takeBatches(ctx, &unread)
		if err != nil {
			return err
		}
		for _, batch := range batches {
			result, err := t.sendRepair(ctx, nodeapi.RepairRequest{ID: loss.ID, Half: loss.Half, Batch: batch})
			if err != nil {
				return err
			}
			report.Overdrafts.Add(result.Overdrafts)
			report.Unrecorded.Add(result.Unrecorded)
		}
	}
	return nil
}

func (t *task) sendRepair(ctx context.Context, request nodeapi.RepairRequest) (nodeapi.RepairResult, error) {
	shard := request.Source
	if request.Half == reconcile.HalfCredit {
		shard = request.Destination
	}
	var total nodeapi.RepairResult
	send := func(shard int) error {
		result, err := callPrimary(ctx, t.controller, shard, func(ctx context.Context, address string) (nodeapi.RepairResult, error) {
			return t.nodes.RepairChannel(ctx, address, request)
		})
		total = nodeapi.RepairResult{Overdrafts: append(total.Overdrafts, result.Overdrafts...), Unrecorded: append(total.Unrecorded, result.Unrecorded...), NeedsHeirs: result.NeedsHeirs}
		return err
	}
	if err := send(shard); err != nil || !total.NeedsHeirs {
		return total, err
	}
	shards, err := t.fleet.readAll(ctx)
	sources := map[int]int{}
	for id, stored := range shards {
		if stored.Layout.Split != nil {
			sources[id] = stored.Layout.Split.Source
		}
	}
	request.AreHeirsRepaired = true
	for _, next := range reconcile.ListRepairOrder(shard, sources) {
		if err == nil {
			err = send(next)
		}
	}
	return total, err
}

func describeReconciled(steps []adminapi.Step) string {
	var totals reconcile.Totals
	var repairedCount uint64
	for _, step := range steps {
		totals.Add(step.Reconciliation.Totals)
		for _, loss := range step.Reconciliation.Losses {
			repairedCount += loss.Count
		}
	}
	result := fmt.Sprintf("each debit is accounted for: debited=%d credited=%d refunded=%d in_transit=%d", totals.Debited, totals.Credited, totals.Refunded, totals.InTransit)
	if repairedCount > 0 {
		return fmt.Sprintf("repaired %d half payments, and %s", repairedCount, result)
	}
	return result
}
