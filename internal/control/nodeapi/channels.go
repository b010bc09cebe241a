package nodeapi

import (
	"context"
	"fmt"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
)

// Only a primary serves these paths, and only to controllers. Its reads are linearizable.
const (
	// ChannelsPath serves the channel.State of the channels with the shard in the parameter peer.
	ChannelsPath = "/v1/channels"
	// JournalPath takes a reconcile.Range, and serves the first journal batches that overlap it.
	JournalPath = "/v1/channels/journal"
	// RepairPath takes a RepairRequest.
	RepairPath = "/v1/channels/repair"
)

// RepairRequest gives one end of a channel entries that it has lost. It has no effect unless Batch continues that end.
// An empty batch of credits lets any epoch of the source deliver again.
type RepairRequest struct {
	channel.ID
	Half  reconcile.Half `json:"lost"`
	Batch channel.Batch  `json:"batch"`
	// HeirRange is set in a request to an heir of that end, and has the batch.
	HeirRange *channel.HeirRange `json:"heir_range,omitempty"`
}

// RepairResult lists the accounts that a restored debit has left with a negative
// balance, and the payments whose record could not be restored because their key is in use or has expired.
type RepairResult struct {
	Overdrafts []string `json:"overdrafts,omitempty"`
	Unrecorded []string `json:"unrecorded,omitempty"`
}

// GetChannels returns a primary's ends of its two channels with peer.
func (c *Client) GetChannels(ctx context.Context, address string, peer int) (channel.State, error) {
	return jsonhttp.Call[channel.State](ctx, c.httpClient, http.MethodGet, fmt.Sprintf("%s%s?peer=%d", c.formatURL(address), ChannelsPath, peer), nil)
}

// ReadJournal returns the first batches of entries.
func (c *Client) ReadJournal(ctx context.Context, address string, entries reconcile.Range) ([]channel.Batch, error) {
	return jsonhttp.Call[[]channel.Batch](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+JournalPath, entries)
}

// RepairChannel returns once request has committed.
func (c *Client) RepairChannel(ctx context.Context, address string, request RepairRequest) (RepairResult, error) {
	return jsonhttp.Call[RepairResult](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+RepairPath, request)
}
