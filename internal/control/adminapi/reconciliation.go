package adminapi

import (
	"context"
	"net/http"

	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
)

// HalfPaymentsPath takes a reconcile.Loss, and serves an operator the first reconcile.HalfPaymentPage of it.
const HalfPaymentsPath = "/v1/half-payments"

// RepairWarningsPath takes a channel.RepairWarningRequest, and serves an operator its channel.RepairWarningPage.
const RepairWarningsPath = "/v1/repair-warnings"

// Reconciliation accounts for the payments that one shard has sent to the others.
type Reconciliation struct {
	// Totals follows any repair.
	reconcile.Totals
	// BlockedCount counts the shard's refunds and promised credits that wait for their account to become usable.
	BlockedCount int64 `json:"blocked_count,omitempty"`
	// Losses has at most one element for each destination.
	Losses []ChannelLoss `json:"losses,omitempty"`
}

// ChannelLoss is what one channel has lost, and the state of its repair.
type ChannelLoss struct {
	reconcile.Loss
	IsRepaired bool `json:"repaired"`
}

// VisitHalfPayments calls visit for each half payment of loss, which must not be repaired yet.
func (c *Client) VisitHalfPayments(ctx context.Context, loss reconcile.Loss, visit func(reconcile.HalfPayment)) error {
	return loss.VisitHalfPayments(func(unread reconcile.Loss) (reconcile.HalfPaymentPage, error) {
		return call[reconcile.HalfPaymentPage](ctx, c, http.MethodPost, HalfPaymentsPath, unread)
	}, visit)
}

// AppendRepairWarnings adds all those of shard to warnings.
func (c *Client) AppendRepairWarnings(ctx context.Context, shard int, warnings *channel.RepairWarnings) error {
	for request := (channel.RepairWarningRequest{Shard: shard}); ; {
		page, err := call[channel.RepairWarningPage](ctx, c, http.MethodPost, RepairWarningsPath, request)
		warnings.Append(page.RepairWarnings)
		if request.Cursor = page.Next; err != nil || len(page.Next) == 0 {
			return err
		}
	}
}
