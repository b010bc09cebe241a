package checker

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"
	"github.com/segmentio/encoding/json"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
)

// roamingRequestCount is how many requests the roaming consumer sends to one node.
const roamingRequestCount = 4

// FeedRun is what one consumer of the change feed received without a PURGED error.
type FeedRun struct {
	// Node is empty for the consumer that keeps moving to the next node.
	Node string `json:"node,omitempty"`
	// ShardOffset is how far the feed's shard is above the record's. The roaming consumer follows the keys through splits.
	ShardOffset int `json:"shard_offset,omitempty"`
	// After and Last are the tokens that the run started from and ended with.
	After   gtid.GTID    `json:"after"`
	Last    gtid.GTID    `json:"last"`
	Changes []FeedChange `json:"changes"`
	// Error describes the first reply that no correct node gives.
	Error string `json:"error,omitempty"`
}

// FeedChange is one transaction of a FeedRun.
type FeedChange struct {
	// Payment has only a GTID unless the transaction is a payment of this record.
	Payment
	// Index is that payment's in Record.Payments.
	Index int `json:"index,omitempty"`
}

// consumer follows the change feed on one node, or on each node in turn.
type consumer struct {
	recorder  *Recorder
	nodes     []Node
	nodeIndex int
	// shardOffset is that of the next run, and cursor the token from which the present one continues.
	shardOffset int
	cursor      gtid.Token
	isAttached  bool
	runs        []FeedRun
	// isInRun is false until a node has named a token to start from.
	isInRun bool
	// purgedNodes holds those that cannot continue the run.
	purgedNodes map[string]bool
}

// newConsumers returns the roaming consumer, and then one for each node.
func (r *Recorder) newConsumers() []*consumer {
	consumers := []*consumer{{recorder: r, nodes: r.options.Nodes, purgedNodes: map[string]bool{}}}
	for index := range r.options.Nodes {
		consumers = append(consumers, &consumer{recorder: r, nodes: r.options.Nodes, nodeIndex: index, isAttached: true, purgedNodes: map[string]bool{}})
	}
	return consumers
}

// run consumes the feed until ctx ends or it has reached the sequence end.
func (c *consumer) run(ctx context.Context, end gtid.Sequence) {
	for !c.hasReached(end) && wakeup.Sleep(ctx, redialInterval) {
		if !c.isAttached && !c.isInRun { // The line of a split may be purged.
			c.shardOffset = max(c.shardOffset, c.recorder.workload.getShardOffset())
		}
		if c.shardOffset > 0 && c.nodeIndex == 0 {
			if nodes, _ := c.recorder.listOwnerNodes(ctx); len(nodes) > 0 { // The next round asks another node.
				c.nodes = nodes
			}
		}
		if connection, err := c.recorder.dial(ctx, c.nodes[c.nodeIndex], RouteDirect, routedTimeout); err == nil {
			stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
			c.runConnection(ctx, connection)
			stop()
			_ = connection.Close()
		}
		if !c.isAttached {
			c.nodeIndex = (c.nodeIndex + 1) % len(c.nodes)
		}
	}
}

func (c *consumer) hasReached(sequence gtid.Sequence) bool {
	return len(c.runs) > 0 && c.runs[len(c.runs)-1].Last.Sequence >= sequence
}

func (c *consumer) runConnection(ctx context.Context, connection *connection) {
	for count := 0; c.isAttached || count < roamingRequestCount; count++ {
		isAtEnd, err := c.readBatch(connection)
		refusal, _ := errors.AsType[redis.Error](err)
		if code := errorcode.Parse(string(refusal)); code == errorcode.Purged {
			c.purgedNodes[connection.nodeID] = true
			c.isInRun = c.isInRun && !c.isAttached && len(c.purgedNodes) < len(c.nodes)
		} else if c.isInRun && (code == errorcode.BadToken || errors.Is(err, errInvalidChanges)) {
			c.runs[len(c.runs)-1].Error, c.isInRun = fmt.Sprintf("node=%s: %v", connection.nodeID, err), false
		}
		if err != nil || isAtEnd && !wakeup.Sleep(ctx, attachedInterval) {
			return
		}
	}
}

var (
	errInvalidChanges = errors.New("invalid reply to CASCADE.CHANGES")
	errKeysMoved      = errors.New("the feed continues on another shard")
)

func (c *consumer) readBatch(connection *connection) (isAtEnd bool, err error) {
	shard := c.recorder.options.Shard + c.shardOffset
	arguments := []any{shard, "COUNT", 0}
	if c.isInRun {
		arguments[1], arguments[2] = "AFTER", c.cursor.String()
	}
	if c.recorder.options.FollowsSplits {
		arguments = append(arguments, "SPLITS")
	}
	reply, err := redis.Values(connection.Do("CASCADE.CHANGES", arguments...))
	if err != nil {
		return false, err
	}
	var nextText, committedText string
	var lines [][]byte
	_, scanErr := redis.Scan(reply, &nextText, &committedText, &lines)
	next, nextErr := gtid.ParseToken(nextText)
	committed, committedErr := gtid.ParseToken(committedText)
	if err := errors.Join(scanErr, nextErr, committedErr); err != nil {
		return false, fmt.Errorf("%w: %w", errInvalidChanges, err)
	}
	if clear(c.purgedNodes); !c.isInRun {
		started := FeedRun{ShardOffset: c.shardOffset, After: committed.GTID, Last: committed.GTID}
		if c.isAttached {
			started.Node = connection.nodeID
		}
		c.runs, c.isInRun, c.cursor = append(c.runs, started), true, committed
		return true, nil
	}
	run := &c.runs[len(c.runs)-1]
	for _, line := range lines {
		change, changeErr := c.recorder.workload.decodeChange(line)
		after, isMoved, moveErr := c.recorder.workload.findMove(line)
		if err := errors.Join(changeErr, moveErr); err != nil {
			return false, fmt.Errorf("%w: %w", errInvalidChanges, err)
		}
		if run.Changes = append(run.Changes, change); isMoved && !c.isAttached {
			run.Last, c.cursor, c.shardOffset = change.GTID, after, after.Shard-c.recorder.options.Shard
			c.runs = append(c.runs, FeedRun{ShardOffset: c.shardOffset, After: change.GTID, Last: change.GTID})
			return false, errKeysMoved
		}
	}
	run.Last, c.cursor = next.GTID, next
	return next == committed, nil
}

func (w *workload) decodeChange(line []byte) (change FeedChange, err error) {
	var decoded struct {
		Token    string `json:"token"`
		Payments []struct {
			Key, From, To, Memo, Status string
			Amount                      int64
			MemoBytes                   []byte `json:"memo_base64"`
		} `json:"payments"`
	}
	if err := json.Unmarshal(line, &decoded); err != nil {
		return change, err
	}
	token, err := gtid.ParseToken(decoded.Token)
	if change.GTID = token.GTID; len(decoded.Payments) == 0 || !strings.HasPrefix(decoded.Payments[0].Key, w.Prefix) {
		return change, err
	}
	parseIndex := func(key, space string) int {
		key, _, _ = strings.Cut(key, ":")
		index, indexErr := strconv.Atoi(strings.TrimPrefix(key, w.Prefix+space))
		err = errors.Join(err, indexErr)
		return index
	}
	fees, payment := decoded.Payments[:len(decoded.Payments)-1], decoded.Payments[len(decoded.Payments)-1]
	change.Index = parseIndex(payment.Key, paymentSpace)
	change.Outcome = w.decodeStatus(change.Index, payment.Status)
	change.Terms = Terms{From: parseIndex(payment.From, accountSpace), To: parseIndex(payment.To, w.getRecipientSpace(change.Index)), Amount: payment.Amount}
	for _, fee := range fees {
		change.Amount += fee.Amount
	}
	if change.Outcome == OutcomeInsufficient {
		change.Amount += w.getFee(change.Index) // A decline has discarded that leg.
	}
	if payment.Memo+string(payment.MemoBytes) != string(w.Memo) {
		change.Outcome = OutcomeInvalid
	}
	return change, err
}

// finishFeeds gives the roaming consumer until ctx ends to reach the last
// acknowledged write. It has no run if no node has had the command.
func (r *Recorder) finishFeeds(ctx context.Context) {
	last, shardOffset := r.workload.lastAcknowledged, r.workload.shardOffset
	if roaming := r.consumers[0]; len(roaming.runs) > 0 {
		if roaming.run(ctx, last.Sequence); !roaming.hasReached(last.Sequence) || roaming.shardOffset < shardOffset {
			roaming.runs[len(roaming.runs)-1].Error = fmt.Sprintf("no node served the acknowledged gtid=%s of shard=%d", last, r.options.Shard+shardOffset)
		}
	}
	for _, c := range r.consumers {
		r.record.Feeds = append(r.record.Feeds, c.runs...)
	}
}
