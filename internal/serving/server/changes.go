package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/changefeed"
)

const (
	// maxChangesSize bounds a reply of CASCADE.CHANGES, and so the work under one permit.
	maxChangesSize = 1 << 20
	// changesMemoryFactor covers the frames, their JSON and the reply.
	changesMemoryFactor = 3
	maxChangesTimeout   = time.Minute
)

// parseChanges parses: shard [AFTER token] [CLUSTER cluster_id] [COUNT count] [BLOCK milliseconds] [SPLITS].
func parseChanges(operands [][]byte, ownShard int, clusterID string) (request changefeed.Request, timeout time.Duration, err error) {
	request = changefeed.Request{Shard: ownShard, MaxCount: math.MaxInt}
	if shard, ok := resp.ParseInteger(operands[0]); !ok || shard != int64(ownShard) {
		return request, 0, fmt.Errorf("shard=%.32q is not this node's shard=%d", operands[0], ownShard)
	}
	if last := len(operands) - 1; last%2 == 1 && isKeyword(operands[last], "splits") {
		request.FollowsSplits, operands = true, operands[:last]
	}
	for option := range slices.Chunk(operands[1:], 2) {
		name, value := option[0], option[len(option)-1]
		number, isNumber := resp.ParseInteger(value)
		switch isNumber = isNumber && number >= 0; {
		case isKeyword(name, "after") && len(option) == 2:
			token, err := gtid.ParseToken(string(value))
			if err != nil {
				return request, 0, err
			}
			if token.Shard != ownShard {
				return request, 0, fmt.Errorf("token=%s %w: it is not from shard=%d", token, changefeed.ErrForeignToken, ownShard)
			}
			request.After = &token.GTID
		case isKeyword(name, "cluster") && len(option) == 2:
			if request.IsClusterNamed = string(value) == clusterID; !request.IsClusterNamed {
				return request, 0, fmt.Errorf("a token of cluster_id=%.64q %w: this is cluster_id=%q", value, changefeed.ErrForeignToken, clusterID)
			}
		case isKeyword(name, "count") && isNumber:
			request.MaxCount = int(number)
		case isKeyword(name, "block") && isNumber:
			timeout = time.Duration(min(number, maxChangesTimeout.Milliseconds())) * time.Millisecond
		default:
			return request, 0, fmt.Errorf("syntax error at option=%.32q: expected AFTER token, CLUSTER cluster_id, COUNT or BLOCK with a non-negative integer, or SPLITS as the last", name)
		}
	}
	return request, timeout, nil
}

// runChanges replies [next token, last committed token, [JSON, ...]].
func runChanges(c *connection, operands [][]byte) {
	options := &c.server.options
	request, timeout, err := parseChanges(operands, options.Shard, options.ClusterID)
	if errors.Is(err, changefeed.ErrForeignToken) {
		c.router.refuse("token", errorcode.BadToken, "%v", err)
		return
	} else if err != nil {
		writeErrorf(&c.replies, "%v", err)
		return
	}
	request.MaxSize = min(maxChangesSize, c.server.memory.AccountLimit()/changesMemoryFactor)
	c.pipeline.drain() // The reply includes the connection's earlier writes.
	waitForChanges(c, request, timeout)
	progress := c.router.getProgress()
	// A primary that is cut off keeps its role, so it needs this check too.
	readAt := time.Now()
	if !c.router.checkReadable(readAt) {
		return
	}
	commit := max(progress.Commit, options.Engine.AppliedSequence())
	var batch changefeed.Batch
	err = c.pipeline.readStorage(true, func() (err error) {
		if err = c.pipeline.replyMemory.Grow(changesMemoryFactor*request.MaxSize, true); err == nil {
			batch, err = changefeed.Read(options.Log, commit, request)
		}
		return err
	})
	switch {
	case errors.Is(err, changefeed.ErrPurged):
		c.router.refuse("token", errorcode.Purged, "%v", err)
	case errors.Is(err, changefeed.ErrForeignToken) && request.After != nil && !c.router.checkMayDeny(*request.After, readAt):
	case errors.Is(err, changefeed.ErrForeignToken), errors.Is(err, changefeed.ErrAmbiguousToken):
		c.router.refuse("token", errorcode.BadToken, "%v", err)
	case errors.Is(err, changefeed.ErrSplit):
		c.router.refuse("token", errorcode.Split, "%v", err)
	case errors.Is(err, changefeed.ErrBehind):
		c.router.refuse("stale", errorcode.Stale, "%v", err)
	case err != nil:
		c.router.refuse("changes", errorcode.TryAgain, "read changes: %v", err)
	default:
		c.replies.Buffer = slices.Grow(c.replies.Buffer, len(batch.Lines)+(batch.Count+1)*len("$1234\r\n\r\n"))
		c.replies.WriteArray(3)
		writeValues(&c.replies, gtid.Token{Shard: options.Shard, GTID: batch.Last}.String(), gtid.Token{Shard: options.Shard, GTID: batch.Committed}.String())
		c.replies.WriteArray(batch.Count)
		for line := range bytes.Lines(batch.Lines) {
			c.replies.WriteBulk(line[:len(line)-1])
		}
		if batch.LongLine != nil {
			sendLongLine(c, batch.LongLine)
		}
	}
}

// sendLongLine encodes each part of line once the client has taken the previous one.
func sendLongLine(c *connection, line *changefeed.LongLine) {
	memory := memorybudget.Reservation{Account: c.Quota.Account}
	memory.Resize(line.MemorySize)
	defer memory.Resize(0)
	c.replies.Buffer = fmt.Appendf(c.replies.Buffer, "$%d\r\n", line.Size)
	line.VisitParts(func(part []byte) bool {
		c.replies.Buffer = append(c.replies.Buffer, part...)
		c.pipeline.detach()
		c.Output.WaitUntilIdle()
		return c.Context.Err() == nil
	})
	c.replies.Buffer = append(c.replies.Buffer, "\r\n"...)
}

// waitForChanges waits for a transaction after the request's token, if there is none yet.
func waitForChanges(c *connection, request changefeed.Request, timeout time.Duration) {
	after := c.server.options.Log.Base()
	if request.After != nil {
		after = request.After.Sequence
	}
	if timeout == 0 || c.server.options.Engine.AppliedSequence() > after {
		return
	}
	c.pipeline.detach()
	ctx, cancel := context.WithTimeout(c.Socket.InputContext(), timeout)
	defer cancel()
	c.server.executor.WaitUntilApplied(ctx, after+1)
}
