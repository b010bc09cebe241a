package adminapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
)

const (
	// MaxPollDuration is the longest that a controller holds a request for an
	// operation's next revision.
	MaxPollDuration = 250 * time.Millisecond

	// hedgeDelay is how long a controller may be silent before the request also
	// goes to the next one. Every request is idempotent.
	hedgeDelay = 400 * time.Millisecond
	// requestTimeout bounds one request over all controllers.
	requestTimeout = 15 * time.Second
)

// Options configures a Client.
type Options struct {
	// URLs holds the base URL of each controller.
	URLs []string
	// HTTPClient adds any credentials. It defaults to http.DefaultClient.
	HTTPClient *http.Client
}

// Client calls whichever controller answers first, starting with the one that
// answered last. It is safe for concurrent use.
type Client struct {
	urls       []string
	httpClient *http.Client
	preferred  atomic.Int32
}

// NewClient returns a client. It opens no connection.
func NewClient(options Options) *Client {
	return &Client{urls: options.URLs, httpClient: cmp.Or(options.HTTPClient, http.DefaultClient)}
}

// GetStatus returns the current status of every shard.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return c.QueryStatus(ctx, nil)
}

// QueryStatus returns the current status of shard, or of all if it is nil.
func (c *Client) QueryStatus(ctx context.Context, shard *int) (Status, error) {
	path := "/v1/status"
	if shard != nil {
		path += "?shard=" + strconv.Itoa(*shard)
	}
	return call[Status](ctx, c, http.MethodGet, path, nil)
}

// GetShardStatus returns the current status of one shard.
func (c *Client) GetShardStatus(ctx context.Context, shard int) (ShardStatus, error) {
	status, err := c.QueryStatus(ctx, &shard)
	if err != nil {
		return ShardStatus{}, err
	}
	if len(status.Shards) != 1 {
		return ShardStatus{}, fmt.Errorf("get status of shard=%d: response has shard_count=%d", shard, len(status.Shards))
	}
	return status.Shards[0], nil
}

// ListEvents returns the newest events that match filter, oldest first.
func (c *Client) ListEvents(ctx context.Context, filter EventFilter) ([]Event, error) {
	query := url.Values{"kind": filter.Kinds}
	if filter.Shard != nil {
		query.Set("shard", strconv.Itoa(*filter.Shard))
	}
	if !filter.Since.IsZero() {
		query.Set("since", filter.Since.Format(time.RFC3339Nano))
	}
	if filter.Limit > 0 {
		query.Set("limit", strconv.Itoa(filter.Limit))
	}
	list, err := call[EventList](ctx, c, http.MethodGet, "/v1/events?"+query.Encode(), nil)
	return list.Events, err
}

// ListOperations returns the operations that have not finished.
func (c *Client) ListOperations(ctx context.Context) ([]Operation, error) {
	list, err := call[OperationList](ctx, c, http.MethodGet, "/v1/operations", nil)
	return list.Operations, err
}

// Submit starts an operation and does not wait for it. If the request is
// unsafe or invalid, jsonhttp.IsRefusal is true of the error.
func (c *Client) Submit(ctx context.Context, request Request) (Operation, error) {
	if request.ID == "" {
		request.ID = strings.ToLower(rand.Text()[:16])
	}
	return call[Operation](ctx, c, http.MethodPost, "/v1/operations", request)
}

// Cancel stops an operation. The changes that it has made stay in place.
func (c *Client) Cancel(ctx context.Context, id string) (Operation, error) {
	return call[Operation](ctx, c, http.MethodPost, "/v1/operations/"+url.PathEscape(id)+"/cancel", nil)
}

// GetOperation returns an operation that is running or finished within the last hour.
func (c *Client) GetOperation(ctx context.Context, id string) (Operation, error) {
	return call[Operation](ctx, c, http.MethodGet, "/v1/operations/"+url.PathEscape(id), nil)
}

// Execute is Submit followed by Wait.
func (c *Client) Execute(ctx context.Context, request Request, onProgress func(Operation)) (Operation, error) {
	operation, err := c.Submit(ctx, request)
	if err != nil {
		return operation, err
	}
	return c.Wait(ctx, operation, onProgress)
}

// Wait returns the result of operation, through any change of controller. It
// calls onProgress, unless that is nil, with each revision. It returns an error
// unless the operation succeeds or is a dry run.
func (c *Client) Wait(ctx context.Context, operation Operation, onProgress func(Operation)) (_ Operation, err error) {
	ctx, cancel := context.WithTimeout(ctx, operation.Request.GetTimeout()+requestTimeout)
	defer cancel()
	for {
		if onProgress != nil {
			onProgress(operation)
		}
		switch operation.State {
		case StateSucceeded, StatePlanned:
			return operation, nil
		case StateRunning:
			if operation, err = c.waitForRevision(ctx, operation); err != nil {
				return operation, fmt.Errorf("wait for operation=%s, which may still be running: %w", operation.Request.ID, err)
			}
		default:
			return operation, fmt.Errorf("%s: %s: %s", operation.Summary, operation.State, operation.Result)
		}
	}
}

func (c *Client) waitForRevision(ctx context.Context, current Operation) (Operation, error) {
	path := fmt.Sprintf("/v1/operations/%s?after=%d", url.PathEscape(current.Request.ID), current.Revision)
	for {
		next, err := call[Operation](ctx, c, http.MethodGet, path, nil)
		switch {
		case err == nil && next.Revision > current.Revision:
			return next, nil
		case jsonhttp.IsRefusal(err):
			return current, err
		case err != nil && !wakeup.Sleep(ctx, MaxPollDuration):
			return current, errors.Join(ctx.Err(), err)
		}
	}
}

func call[Response any](ctx context.Context, c *Client, method, path string, request any) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	policy := hedge.Policy{
		TargetCount: len(c.urls), Preferred: &c.preferred, Delay: hedgeDelay,
		MaxAttempts: len(c.urls), IsFinal: jsonhttp.IsRefusal,
	}
	for {
		response, err := hedge.Do(ctx, policy, func(ctx context.Context, index int) (Response, error) {
			return jsonhttp.Call[Response](ctx, c.httpClient, method, c.urls[index]+path, request)
		})
		if err == nil || jsonhttp.IsRefusal(err) {
			return response, err
		}
		// A controller that answers at all is waiting for the store, which is worth a retry.
		if _, isAnswered := errors.AsType[*jsonhttp.Error](err); !isAnswered || !wakeup.Sleep(ctx, MaxPollDuration) {
			return response, fmt.Errorf("no controller of urls=%v served the request: %w", c.urls, err)
		}
	}
}
