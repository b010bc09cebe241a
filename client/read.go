package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/errorcode"
)

// replicaAttemptCount is how many nodes a replica read tries.
const replicaAttemptCount = 3

// Reply is a command's reply or error. Its methods, such as ToString, AsInt64
// and AsStrMap, convert the reply or return the error.
type Reply = valkey.ValkeyResult

// Read runs a read-only command on the primary, where reads are linearizable.
// The command's first argument must be a key. It may be sent more than once.
func (c *Client) Read(ctx context.Context, command ...string) Reply {
	return c.ReadBatch(ctx, [][]string{command})[0]
}

// ReadBatch pipelines commands as Read would run them, and returns their
// replies in the same order.
func (c *Client) ReadBatch(ctx context.Context, commands [][]string) []Reply {
	requests := make([]request, len(commands))
	for index, command := range commands {
		requests[index].addCommand(command)
	}
	c.execute(ctx, requests)
	replies := make([]Reply, len(commands))
	for index := range requests {
		replies[index] = requests[index].reply
	}
	return replies
}

// ReadAfter runs a read-only command on a replica that has applied token, so
// the reply reflects that transaction. The zero Token accepts any committed
// prefix. It prefers readers in Options.Region and tries up to three nodes;
// if all are behind, the error is ErrStale.
func (c *Client) ReadAfter(ctx context.Context, token Token, command ...string) Reply {
	return c.ReadAfterBatch(ctx, token, [][]string{command})[0]
}

// ReadAfterBatch pipelines commands as ReadAfter would run them. Their keys
// must belong to the shard of token, or to shards that were split from it.
func (c *Client) ReadAfterBatch(ctx context.Context, token Token, commands [][]string) []Reply {
	if len(commands) == 0 || slices.ContainsFunc(commands, lacksKey) {
		return repeatError(errNoKey, len(commands))
	}
	slots, indexesByShard := c.cluster.GetSlots(), map[int][]int{}
	for index, command := range commands {
		owner := slots.GetKeyOwner(command[1])
		indexesByShard[owner] = append(indexesByShard[owner], index)
	}
	replies := make([]Reply, len(commands))
	for owner, indexes := range indexesByShard {
		selected := make([][]string, len(indexes))
		for offset, index := range indexes {
			selected[offset] = commands[index]
		}
		for offset, reply := range c.readOnReplicas(ctx, c.getShard(owner), token, selected) {
			replies[indexes[offset]] = reply
		}
	}
	return replies
}

// readOnReplicas starts again on the new owners if shard turns out to have been split.
func (c *Client) readOnReplicas(ctx context.Context, shard *shard, token Token, commands [][]string) []Reply {
	members, err := shard.listMembers(ctx)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return repeatError(err, len(commands))
	}
	for attempt := 1; ; attempt++ {
		address := shard.chooseReplica(members)
		replies, shouldRetry := c.readOnNode(ctx, address, token, commands)
		if !shouldRetry && replies[0].Error() == nil {
			shard.recordSuccess(address, token)
		}
		if !shouldRetry || errors.Is(ctx.Err(), context.Canceled) {
			return replies
		}
		hasMoved := func(command []string) bool { return c.ShardIndex(command[1]) != shard.index }
		if !slices.ContainsFunc(commands, hasMoved) && slices.ContainsFunc(replies, isRedirect) {
			c.cluster.MergeSlots(c.getReplicaConnection(address).send(ctx, []string{"CASCADE.ROUTE", "0"})[0])
		}
		if slices.ContainsFunc(commands, hasMoved) {
			return c.ReadAfterBatch(ctx, token, commands)
		}
		shard.recordFailure(address)
		if attempt == replicaAttemptCount || ctx.Err() != nil {
			return replies
		}
	}
}

// ReadAfterOn is ReadAfter with a single attempt on the node at address.
func (c *Client) ReadAfterOn(ctx context.Context, address string, token Token, command ...string) Reply {
	if lacksKey(command) {
		return valkey.NewErrorResult(errNoKey)
	}
	replies, _ := c.readOnNode(ctx, address, token, [][]string{command})
	return replies[0]
}

func (c *Client) readOnNode(ctx context.Context, address string, token Token, commands [][]string) (replies []Reply, shouldRetry bool) {
	// READONLY precedes every batch because the pipeline redials unannounced.
	pipeline, tokenText := [][]string{{"READONLY"}}, token.String()
	for _, command := range commands {
		if token != (Token{}) {
			command = append([]string{"READAFTER", command[1], tokenText}, command...)
		}
		pipeline = append(pipeline, command)
	}
	replies = c.getReplicaConnection(address).send(ctx, pipeline...)[1:]
	for index, reply := range replies {
		if reply.NonValkeyError() != nil && c.lifetime.Err() != nil {
			replies[index] = valkey.NewErrorResult(ErrClosed)
			continue
		}
		shouldRetry = shouldRetry || isReplicaFailure(reply)
		replies[index] = wrapError(reply)
	}
	return replies, shouldRetry
}

func isRedirect(reply Reply) bool { return getErrorCode(reply.Error()) == errorcode.Moved }

// isReplicaFailure reports whether another node may give a better reply.
func isReplicaFailure(reply Reply) bool {
	return reply.NonValkeyError() != nil ||
		getErrorCode(reply.Error()).Outcome() == errorcode.OutcomeRetryable && !errorcode.IsOverload(reply.Error().Error())
}

func (c *Client) getReplicaConnection(address string) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.replicaConnections[address] == nil {
		c.replicaConnections[address] = c.openConnection(address, replicaScale, valkey.DefaultTCPKeepAlive)
	}
	return c.replicaConnections[address]
}
