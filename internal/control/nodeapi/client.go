package nodeapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/gtid"
)

// Client calls the admin API of any node. Each method takes the node's admin address.
type Client struct {
	httpClient *http.Client
	formatURL  func(address string) string
}

// NewClient returns a client. formatURL turns an address into a base URL.
func NewClient(httpClient *http.Client, formatURL func(address string) string) *Client {
	return &Client{httpClient: httpClient, formatURL: formatURL}
}

// GetStatus returns a node's status with all its recent events.
func (c *Client) GetStatus(ctx context.Context, address string) (NodeStatus, error) {
	return c.PollStatus(ctx, address, time.Time{})
}

// PollStatus returns a node's status with only the events after eventsAfter.
func (c *Client) PollStatus(ctx context.Context, address string, eventsAfter time.Time) (NodeStatus, error) {
	url := c.formatURL(address) + "/v1/status"
	if !eventsAfter.IsZero() {
		url += fmt.Sprintf("?events_after=%d", eventsAfter.UnixNano())
	}
	sentAt := time.Now()
	status, err := jsonhttp.Call[NodeStatus](ctx, c.httpClient, http.MethodGet, url, nil)
	if wall := status.Clock.Wall; !wall.IsZero() {
		status.ClockOffset = max(time.Until(wall), 0) + min(wall.Sub(sentAt), 0)
	}
	return status, err
}

// Switchover calls Node.Switchover on a primary.
func (c *Client) Switchover(ctx context.Context, address string, request SwitchoverRequest) (SwitchoverResult, error) {
	return jsonhttp.Call[SwitchoverResult](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+"/v1/switchover", request)
}

// ProposeChecksum calls Node.ProposeChecksum on a primary.
func (c *Client) ProposeChecksum(ctx context.Context, address string) (gtid.GTID, error) {
	frame, err := jsonhttp.Call[ChecksumFrame](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+"/v1/checksum", nil)
	return frame.GTID, err
}

// GetChecksum calls Node.GetChecksum.
func (c *Client) GetChecksum(ctx context.Context, address string, sequence gtid.Sequence) (Checksum, error) {
	url := fmt.Sprintf("%s/v1/checksum?sequence=%d", c.formatURL(address), sequence)
	return jsonhttp.Call[Checksum](ctx, c.httpClient, http.MethodGet, url, nil)
}

// AdoptStore calls Node.AdoptStore.
func (c *Client) AdoptStore(ctx context.Context, address string, request AdoptStoreRequest) (NodeStatus, error) {
	url := c.formatURL(address) + "/v1/adopt-store"
	return jsonhttp.Call[NodeStatus](ctx, c.httpClient, http.MethodPost, url, request)
}
