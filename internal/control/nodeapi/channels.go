package nodeapi

import (
	"context"
	"fmt"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
)

// Only a primary serves these paths, and its reads are linearizable. Journals pass only between
// primaries, so a controller can neither read the payments of a healthy channel nor invent one.
const (
	// ChannelsPath serves controllers and other shards' voters the channel.State, with only the ends for the shard in the optional parameter peer.
	ChannelsPath = "/v1/channels"
	// JournalPath takes a reconcile.Range from a voter of one of the channel's shards, or of an heir, and serves the first journal batches that overlap it.
	JournalPath = "/v1/channels/journal"
	// AuditPath takes the channel.ID of a channel from the node's shard, and serves its reconcile.Result.
	AuditPath = "/v1/channels/audit"
	// HalfPaymentsPath takes a reconcile.Loss that is not repaired yet, and serves its first reconcile.HalfPaymentPage.
	HalfPaymentsPath = "/v1/channels/half-payments"
	// RepairPath takes a RepairRequest.
	RepairPath = "/v1/channels/repair-range"
	// RepairWarningsPath takes a channel.RepairWarningRequest, and serves its channel.RepairWarningPage.
	RepairWarningsPath = "/v1/channels/repair-warnings"
)

// RepairRequest makes one end of a channel read the start of Range from the journal that has it, and apply what continues that end.
// An empty Range of credits lets any epoch of the source deliver again.
type RepairRequest struct {
	Half reconcile.Half `json:"lost"`
	reconcile.Range
	// IsReversal makes the destination compare both journals itself, and reverse its entries that differ.
	IsReversal bool `json:"reversal,omitempty"`
	// HeirRange is set in a request to an heir of that end, and has the Range.
	HeirRange *channel.HeirRange `json:"heir_range,omitempty"`
}

// RepairResult answers a RepairRequest.
type RepairResult struct {
	// Last is the number up to which the Range is repaired.
	Last uint64 `json:"last"`
}

// GetChannels returns a primary's ends of its two channels with peer.
func (c *Client) GetChannels(ctx context.Context, address string, peer int) (channel.State, error) {
	return jsonhttp.Call[channel.State](ctx, c.httpClient, http.MethodGet, fmt.Sprintf("%s%s?peer=%d", c.formatURL(address), ChannelsPath, peer), nil)
}

// GetAllChannels returns a primary's ends of all its channels.
func (c *Client) GetAllChannels(ctx context.Context, address string) (channel.State, error) {
	return jsonhttp.Call[channel.State](ctx, c.httpClient, http.MethodGet, c.formatURL(address)+ChannelsPath, nil)
}

// ReadJournal returns the first batches of entries.
func (c *Client) ReadJournal(ctx context.Context, address string, entries reconcile.Range) ([]channel.Batch, error) {
	return jsonhttp.Call[[]channel.Batch](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+JournalPath, entries)
}

// AuditChannel lets the primary of the source compare the ends of the channel id. Its duration grows with a loss.
func (c *Client) AuditChannel(ctx context.Context, address string, id channel.ID) (reconcile.Result, error) {
	return jsonhttp.Call[reconcile.Result](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+AuditPath, id)
}

// ListHalfPayments returns the first of loss, from the primary that has its journal.
func (c *Client) ListHalfPayments(ctx context.Context, address string, loss reconcile.Loss) (reconcile.HalfPaymentPage, error) {
	return jsonhttp.Call[reconcile.HalfPaymentPage](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+HalfPaymentsPath, loss)
}

// RepairChannel returns once the start of request has committed.
func (c *Client) RepairChannel(ctx context.Context, address string, request RepairRequest) (RepairResult, error) {
	return jsonhttp.Call[RepairResult](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+RepairPath, request)
}

// ListRepairWarnings returns a page from the primary of the shard of request.
func (c *Client) ListRepairWarnings(ctx context.Context, address string, request channel.RepairWarningRequest) (channel.RepairWarningPage, error) {
	return jsonhttp.Call[channel.RepairWarningPage](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+RepairWarningsPath, request)
}
