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
	peerCheck := make(chan error, 1)
	go func(shard int) { peerCheck <- t.checkPeers(ctx, shard) }(t.step.Shard)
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
		if losses := audit.listLosses(); len(losses) > 0 && findLoss(report.Losses, losses[0].Destination) == nil {
			report.Losses = append(report.Losses, adminapi.ChannelLoss{Loss: losses[0]})
		}
	}
	t.publishReconciliation(report)
	t.saveProgress(ctx) // A repair removes the evidence of its loss.
	var failures []error
	hasRepairedHeir := false
	for index, destination := range destinations {
		id, audit, err := channel.ID{Source: t.step.Shard, Destination: destination}, &audits[index], errs[index]
		if hasRepairedHeir && err == nil { // The source's credit tokens must cover that repair.
			*audit, err = t.auditChannel(ctx, id)
		}
		if loss := findLoss(report.Losses, destination); err == nil && t.request.Repair && (loss != nil || audit.outbound.Stop == channel.StopFenced || audit.awaitsReceipt) {
			err = t.repairChannel(ctx, id, audit, cmp.Or(loss, new(adminapi.ChannelLoss)))
			hasRepairedHeir = hasRepairedHeir || len(audit.cut.HeirRanges) > 0
		}
		if err == nil {
			report.Add(audit.totals)
			report.BlockedCount, err = audit.held.BlockedCount, audit.checkHealth()
		}
		if err == nil {
			err = t.waitForSettlement(ctx, id, audit)
		}
		if t.publishReconciliation(report); err != nil {
			failures = append(failures, fmt.Errorf("channel=%s: %w", id, err))
		}
	}
	for _, err := range []error{<-peerCheck, t.checkSharedHistory(ctx, shards)} {
		if err != nil {
			failures = append([]error{err}, failures...) // JoinErrors keeps only the first ones.
		}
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
	case len(a.heirLosses) > 0:
		lost := a.heirLosses[0]
		return fmt.Errorf("shard=%d lacks its %ss of the entries after number=%d, from before a split; run `cascade reconcile --repair`", lost.Shard, lost.Half, lost.After)
	case stop == channel.StopFenced:
		return errors.New("the destination has heard from a later epoch of the source; run `cascade reconcile --repair`")
	case stop == channel.StopDiverged:
		return reconcile.ErrDiverged
	}
	return nil
}

// repairChannel returns once audit shows no loss, and the source has reopened the channel and settled the entries of report.
func (t *task) repairChannel(ctx context.Context, id channel.ID, audit *channelAudit, report *adminapi.ChannelLoss) (err error) {
	for len(audit.listLosses()) > 0 || audit.outbound.Stop != "" || audit.awaitsReceipt || !report.IsReversal && audit.outbound.Settled.Number < report.Last {
		switch t.setDetail(fmt.Sprintf("waiting for channel %s to reopen", id)); {
		case audit.loss != nil:
			err = t.applyRepairs(ctx, audit.loss.GetLoser(), *audit.loss, nil)
		case len(audit.heirLosses) > 0:
			lost := audit.heirLosses[0]
			err = t.applyRepairs(ctx, lost.Shard, lost.Loss, lost.Required)
		case audit.outbound.Stop == channel.StopFenced:
			_, err = t.sendRepair(ctx, id.Destination, nodeapi.RepairRequest{Half: reconcile.HalfCredit, Range: reconcile.Range{ID: id}})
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

// applyRepairs makes shard fetch and apply the entries of loss. heirRange is nil unless that is an heir.
func (t *task) applyRepairs(ctx context.Context, shard int, loss reconcile.Loss, heirRange *channel.HeirRange) error {
	for unread := loss.Range; !unread.IsEmpty(); {
		t.setDetail(fmt.Sprintf("repairing lost %ss of channel %s: %d entries remain", loss.Half, loss.ID, unread.Last-unread.After))
		result, err := t.sendRepair(ctx, shard, nodeapi.RepairRequest{Half: loss.Half, Range: unread, IsReversal: loss.IsReversal, HeirRange: heirRange})
		if err != nil {
			return err
		}
		unread.After = result.Last
	}
	return nil
}

func (t *task) sendRepair(ctx context.Context, shard int, request nodeapi.RepairRequest) (nodeapi.RepairResult, error) {
	return callPrimary(ctx, t.controller, shard, func(ctx context.Context, address string) (nodeapi.RepairResult, error) {
		return t.nodes.RepairChannel(ctx, address, request)
	})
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
