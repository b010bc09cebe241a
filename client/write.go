package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/serving/routing"
)

// RequestID identifies a write. A shard remembers the reply to each for ten
// minutes after IssuedAt, and refuses an older one that it has forgotten.
type RequestID struct {
	IssuedAt time.Time
	// Name is unique among the requests of the same millisecond.
	Name string
}

// NewRequestID returns a random id that is issued now.
func NewRequestID() RequestID {
	return RequestID{IssuedAt: time.Now(), Name: rand.Text()}
}

// Write executes a write command at most once, retrying through failovers, and
// returns its reply and token. The command's first argument must be a key.
func (c *Client) Write(ctx context.Context, command ...string) (Reply, Token) {
	return c.WriteWithID(ctx, NewRequestID(), command...)
}

// WriteWithID is Write for a caller that may repeat the call, for example
// after ErrUncertain. A repeated id returns the first reply and token.
func (c *Client) WriteWithID(ctx context.Context, id RequestID, command ...string) (Reply, Token) {
	if lacksKey(command) {
		return valkey.NewErrorResult(errNoKey), Token{}
	}
	prefix := []string{"IDEMPOTENT", command[1], strconv.FormatInt(id.IssuedAt.UnixMilli(), 10), id.Name}
	requests := make([]request, 1)
	requests[0].addCommand(append(prefix, command...))
	c.execute(ctx, requests)
	reply, token, err := splitTokenReply(requests[0].reply)
	if err != nil {
		return valkey.NewErrorResult(err), Token{}
	}
	return valkey.NewResult(reply, nil), token
}

// splitTokenReply parses the [reply, token] that acknowledges a write.
func splitTokenReply(pair Reply) (valkey.ValkeyMessage, Token, error) {
	if err := pair.Error(); err != nil {
		return valkey.ValkeyMessage{}, Token{}, err
	}
	var token Token
	elements, err := routing.ParseArray(pair, 2)
	if err == nil {
		token, err = parseTokenMessage(elements[1])
	}
	if err != nil {
		return valkey.ValkeyMessage{}, Token{}, fmt.Errorf("%w: invalid acknowledgement: %w", ErrUncertain, err)
	}
	return elements[0], token, nil
}
