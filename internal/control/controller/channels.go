package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/timeouts"
)

// primaryTimeout is how long a shard may lack a primary that answers (P4).
const primaryTimeout = 30 * time.Second

// callPrimary repeats an idempotent request to the primary of a shard through a failover.
func callPrimary[Result any](ctx context.Context, c *controller, shard int, request func(ctx context.Context, address string) (Result, error)) (Result, error) {
	stored, deadline := c.fleet.getLatest()[shard], time.Now().Add(primaryTimeout)
	for {
		attemptContext, cancel := context.WithTimeout(ctx, timeouts.Default.ResponseTimeout)
		result, err := request(attemptContext, stored.Layout.Nodes[stored.Record.Primary].AdminAddress)
		if cancel(); err == nil {
			return result, nil
		}
		if jsonhttp.IsRefusal(err) || time.Now().After(deadline) || !wakeup.Sleep(ctx, maxCheckInterval) {
			return result, fmt.Errorf("ask primary=%s of shard=%d: %w", stored.Record.Primary, shard, err)
		}
		if current, err := c.fleet.readOne(ctx, shard); err == nil {
			stored = current
		}
	}
}

func (c *controller) readChannels(ctx context.Context, shard, peer int) (channel.State, error) {
	return callPrimary(ctx, c, shard, func(ctx context.Context, address string) (channel.State, error) {
		return c.nodes.GetChannels(ctx, address, peer)
	})
}

func (c *controller) readJournal(ctx context.Context, entries reconcile.Range) ([]channel.Batch, error) {
	return callPrimary(ctx, c, entries.GetShard(), func(ctx context.Context, address string) ([]channel.Batch, error) {
		return c.nodes.ReadJournal(ctx, address, entries)
	})
}

// channelAudit is the result of one audit, and the source's state at its end.
type channelAudit struct {
	totals   reconcile.Totals
	loss     *reconcile.Loss
	outbound channel.Outbound
	held     channel.Held
	readAt   time.Time
	// awaitsReceipt is reconcile.Cut.AwaitsReceipt.
	awaitsReceipt bool
	cut           reconcile.Cut
	heirLosses    []reconcile.HeirLoss
}

// auditChannel reads a reconcile.Cut, and the journal that its audit needs.
func (c *controller) auditChannel(ctx context.Context, id channel.ID) (result channelAudit, err error) {
	var states [3]channel.State
	for index, shard := range []int{id.Source, id.Destination, id.Source} {
		if states[index], err = c.readChannels(ctx, shard, id.Source+id.Destination-shard); err != nil {
			return result, err
		}
	}
	result.outbound, result.held, result.readAt = states[2].FindOutbound(id), states[2].Held, time.Now()
	cut := reconcile.NewCut(id, states)
	audit := reconcile.NewAudit(id, cut)
	result.awaitsReceipt = cut.AwaitsReceipt()
	for unread := audit.GetUnread(); !unread.IsEmpty(); unread = audit.GetUnread() {
		batches, err := c.readJournal(ctx, unread)
		if err == nil {
			err = audit.AddBatches(batches)
		}
		if err != nil {
			return result, err
		}
	}
	result.totals, result.loss, err = audit.Finish()
	if result.cut = cut; err == nil && result.loss == nil {
		result.heirLosses, err = c.listHeirLosses(ctx, id, cut)
	}
	return result, err
}

// waitForSettlement returns nil once the source has settled the entries that were in transit at audit.
func (c *controller) waitForSettlement(ctx context.Context, id channel.ID, audit *channelAudit) error {
	const checkInterval = 50 * time.Millisecond
	for watch := reconcile.NewSettlementWatch(audit.outbound, audit.readAt); !watch.IsDone(); {
		state, err := c.readChannels(ctx, id.Source, id.Destination)
		if err == nil {
			err = watch.Observe(state.FindOutbound(id), time.Now())
		}
		if err != nil || !watch.IsDone() && !wakeup.Sleep(ctx, checkInterval) {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}

func (c *controller) listHeirLosses(ctx context.Context, id channel.ID, cut reconcile.Cut) ([]reconcile.HeirLoss, error) {
	shards := c.fleet.getLatest()
	family := reconcile.Family{
		DestinationEpoch: shards[id.Destination].Record.Epoch,
		ReadState:        func(heir int) (channel.State, error) { return c.readChannels(ctx, heir, id.Source) },
	}
	for _, child := range slices.Sorted(maps.Keys(shards)) {
		if state := shards[child].Layout.Split; state != nil && state.Fork != nil {
			family.Splits = append(family.Splits, state.Split)
		}
	}
	losses, err := family.ListHeirLosses(id, cut)
	for index := range losses {
		loss := &losses[index].Loss
		for unread := loss.Range; !unread.IsEmpty() && err == nil; {
			var batches []channel.Batch
			batches, err = c.takeBatches(ctx, &unread)
			loss.AddHalfPayments(batches)
		}
	}
	return losses, err
}

// listLosses returns the channel's loss, or else those of its heirs, which follow its repair.
func (a *channelAudit) listLosses() (losses []reconcile.Loss) {
	if a.loss != nil {
		return []reconcile.Loss{*a.loss}
	}
	for _, heirLoss := range a.heirLosses {
		losses = append(losses, heirLoss.Loss)
	}
	return losses
}

// takeBatches reads the start of unread, and removes it from that range.
func (c *controller) takeBatches(ctx context.Context, unread *reconcile.Range) ([]channel.Batch, error) {
	batches, err := c.readJournal(ctx, *unread)
	if err != nil {
		return nil, err
	}
	if batches, err = unread.Take(batches); err != nil {
		return nil, jsonhttp.Errorf(http.StatusConflict, "%v", err)
	}
	return batches, nil
}

// handleHalfPayments refuses a viewer, because no other route shows an application's data.
func (c *controller) handleHalfPayments(request *http.Request) (page adminapi.HalfPaymentPage, err error) {
	if err := requireOperator(request); err != nil {
		return page, err
	}
	loss, err := jsonhttp.Decode[reconcile.Loss](request)
	if err != nil {
		return page, err
	}
	if _, isKnown := c.fleet.getLatest()[loss.GetShard()]; !isKnown || loss.IsEmpty() {
		return page, jsonhttp.Errorf(http.StatusBadRequest, "channel=%s after=%d last=%d: expected existing shards and some entries", loss.ID, loss.After, loss.Last)
	}
	batches, err := c.takeBatches(request.Context(), &loss.Range)
	for _, batch := range batches {
		page.Payments = append(page.Payments, loss.ListHalfPayments(batch)...)
	}
	page.Last = loss.After
	return page, err
}
