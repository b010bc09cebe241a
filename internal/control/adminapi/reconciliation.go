package adminapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"example.com/cascade/internal/control/reconcile"
)

// HalfPaymentsPath takes a reconcile.Loss, and serves an operator the first reconcile.HalfPaymentPage of it.
const HalfPaymentsPath = "/v1/half-payments"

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
	// Overdrafts are accounts that a restored debit has left negative. Unrecorded are payments whose key was in use or had expired.
	Overdrafts KeySample `json:"overdrafts,omitzero"`
	Unrecorded KeySample `json:"unrecorded,omitzero"`
}

// KeySample holds the start of a list of keys, because an operation is one value in the store. The source's primary logs all of them.
type KeySample struct {
	Keys        []string `json:"keys"`
	IsTruncated bool     `json:"truncated,omitempty"`
}

// Add adds the keys that are new and fit.
func (s *KeySample) Add(keys []string) {
	const maxCount, maxKeySize = 5, 100
	for _, key := range keys {
		switch key = key[:min(len(key), maxKeySize)]; {
		case slices.Contains(s.Keys, key):
		case len(s.Keys) == maxCount:
			s.IsTruncated = true
		default:
			s.Keys = append(slices.Clip(s.Keys), key)
		}
	}
}

func (s KeySample) String() string {
	if s.IsTruncated {
		return fmt.Sprintf("%q and others, which the primary has logged", s.Keys)
	}
	return fmt.Sprintf("%q", s.Keys)
}

// VisitHalfPayments calls visit for each half payment of loss, which must not be repaired yet.
func (c *Client) VisitHalfPayments(ctx context.Context, loss reconcile.Loss, visit func(reconcile.HalfPayment)) error {
	return loss.VisitHalfPayments(func(unread reconcile.Loss) (reconcile.HalfPaymentPage, error) {
		return call[reconcile.HalfPaymentPage](ctx, c, http.MethodPost, HalfPaymentsPath, unread)
	}, visit)
}
