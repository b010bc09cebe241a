package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/timeouts"
)

// primaryTimeout is how long a shard may lack a primary that answers (P4).
const primaryTimeout = 30 * time.Second

// callPrimary repeats an idempotent request to the primary of a shard through a failover.
// The request gets twice the time if it times out on a primary that still answers a read.
func callPrimary[Result any](ctx context.Context, c *controller, shard int, request func(ctx context.Context, address string) (Result, error)) (Result, error) {
	stored, deadline, timeout := c.fleet.getLatest()[shard], time.Now().Add(primaryTimeout), timeouts.Default.ResponseTimeout
	for {
		address := stored.Layout.Nodes[stored.Record.Primary].AdminAddress
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		result, err := request(attemptContext, address)
		hasTimedOut := attemptContext.Err() != nil
		if cancel(); err == nil {
			return result, nil
		}
		if hasTimedOut && c.answersRead(ctx, address, shard) {
			deadline, timeout = time.Now().Add(primaryTimeout), 2*timeout
		}
		if response, isResponse := errors.AsType[*jsonhttp.Error](err); isResponse && response.StatusCode == http.StatusNotFound {
			return result, fmt.Errorf("primary=%s of shard=%d runs a release before 0.6.0; finish the upgrade first", stored.Record.Primary, shard)
		}
		if jsonhttp.IsRefusal(err) || time.Now().After(deadline) || !wakeup.Sleep(ctx, maxCheckInterval) {
			return result, fmt.Errorf("ask primary=%s of shard=%d: %w", stored.Record.Primary, shard, err)
		}
		if current, err := c.fleet.readOne(ctx, shard); err == nil {
			stored = current
		}
	}
}

// answersRead reports whether the primary of shard at address serves a linearizable read within a second.
func (c *controller) answersRead(ctx context.Context, address string, shard int) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := c.nodes.GetChannels(ctx, address, shard)
	return err == nil
}

// checkPeers returns an error if shard has a channel with one that the store lacks.
func (c *controller) checkPeers(ctx context.Context, shard int) error {
	state, err := callPrimary(ctx, c, shard, c.nodes.GetAllChannels)
	if err != nil {
		return err
	}
	shards, err := c.fleet.readEvery(ctx) // A split stores its child before any channel names it.
	if err != nil {
		return err
	}
	return reconcile.CheckPeers(state, slices.DeleteFunc(slices.Collect(maps.Keys(shards)), func(id int) bool { return !shards[id].Exists() }))
}

func (c *controller) readChannels(ctx context.Context, shard, peer int) (channel.State, error) {
	return callPrimary(ctx, c, shard, func(ctx context.Context, address string) (channel.State, error) {
		return c.nodes.GetChannels(ctx, address, peer)
	})
}

func (c *controller) readHalfPayments(ctx context.Context, loss reconcile.Loss) (reconcile.HalfPaymentPage, error) {
	return callPrimary(ctx, c, loss.GetShard(), func(ctx context.Context, address string) (reconcile.HalfPaymentPage, error) {
		return c.nodes.ListHalfPayments(ctx, address, loss)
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

// auditChannel lets the source's primary audit the channel id, and then compares the heirs of its ends.
func (c *controller) auditChannel(ctx context.Context, id channel.ID) (audit channelAudit, err error) {
	result, err := callPrimary(ctx, c, id.Source, func(ctx context.Context, address string) (reconcile.Result, error) {
		return c.nodes.AuditChannel(ctx, address, id)
	})
	if err != nil {
		return audit, err
	}
	audit = channelAudit{
		totals: result.Totals, loss: result.Loss, outbound: result.Cut.Later, held: result.Held, readAt: time.Now(), awaitsReceipt: result.Cut.AwaitsReceipt(), cut: result.Cut,
	}
	if audit.loss == nil {
		audit.heirLosses, err = c.listHeirLosses(ctx, id, audit.cut)
	}
	return audit, err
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
	readPage := func(unread reconcile.Loss) (reconcile.HalfPaymentPage, error) { return c.readHalfPayments(ctx, unread) }
	for index := 0; index < len(losses) && err == nil; index++ {
		loss := &losses[index].Loss
		err = loss.VisitHalfPayments(readPage, func(payment reconcile.HalfPayment) {
			loss.Count, loss.Amount = loss.Count+1, loss.Amount+uint64(payment.Amount)
		})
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

// handleHalfPayments refuses a viewer, because it shows an application's data.
func (c *controller) handleHalfPayments(request *http.Request) (page reconcile.HalfPaymentPage, err error) {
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
	return c.readHalfPayments(request.Context(), loss)
}

// handleRepairWarnings refuses a viewer too.
func (c *controller) handleRepairWarnings(request *http.Request) (page channel.RepairWarningPage, err error) {
	if err := requireOperator(request); err != nil {
		return page, err
	}
	asked, err := jsonhttp.Decode[channel.RepairWarningRequest](request)
	if err != nil {
		return page, err
	}
	if _, isKnown := c.fleet.getLatest()[asked.Shard]; !isKnown {
		return page, jsonhttp.Errorf(http.StatusBadRequest, "shard=%d does not exist", asked.Shard)
	}
	return callPrimary(request.Context(), c, asked.Shard, func(ctx context.Context, address string) (channel.RepairWarningPage, error) {
		return c.nodes.ListRepairWarnings(ctx, address, asked)
	})
}
