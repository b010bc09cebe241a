package client

import (
	"context"
	"strconv"
	"time"
)

// Hold reserves Amount in the Account From, until it is captured or released, or Timeout has passed.
type Hold struct {
	// Key is the hold's unique id, and shares the hash tag of From. End it with NewPaymentID.
	Key, From string
	Amount    int64
	// Timeout is rounded up to a millisecond.
	Timeout time.Duration
	Memo    string
}

// Command returns the hold as one of the Commands of an Atomic.
func (h Hold) Command() []string {
	timeoutMs := (h.Timeout + time.Millisecond - 1).Milliseconds()
	return appendMemo([]string{"HOLD", h.Key, h.From, strconv.FormatInt(h.Amount, 10), "TIMEOUT", strconv.FormatInt(timeoutMs, 10)}, h.Memo)
}

// Capture ends a hold. It pays Amount, which is at most the held one, and frees the rest.
type Capture struct {
	// Key is as for a Payment, and shares the hash tag of HoldKey. To may be on any shard.
	Key, HoldKey, To string
	Amount           int64
	Memo             string
}

// Command returns the capture as one of the Commands of an Atomic.
func (c Capture) Command() []string {
	return appendMemo([]string{"CAPTURE", c.Key, c.HoldKey, c.To, strconv.FormatInt(c.Amount, 10)}, c.Memo)
}

// PlaceHold executes hold exactly once. Its results are those of Transfer.
func (c *Client) PlaceHold(ctx context.Context, hold Hold) (Receipt, error) {
	return c.executeForReceipt(ctx, hold.Command())
}

// CaptureHold executes capture exactly once. Its results are those of Transfer, and the declines ErrNoHold,
// ErrHoldEnded and ErrExceedsHold. A capture that the payee refuses has still ended the hold.
func (c *Client) CaptureHold(ctx context.Context, capture Capture) (Receipt, error) {
	return c.executeForReceipt(ctx, capture.Command())
}

// ReleaseHold ends the hold at holdKey, and frees its amount. It is safe to repeat. The
// error is ErrHoldEnded if the hold was captured or has timed out, and ErrNoHold if there is none.
func (c *Client) ReleaseHold(ctx context.Context, holdKey string) (Receipt, error) {
	return c.executeForReceipt(ctx, []string{"RELEASE", holdKey})
}
