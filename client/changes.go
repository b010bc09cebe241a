package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/segmentio/encoding/json"
)

// ChangeOptions selects a part of a shard's change feed.
type ChangeOptions struct {
	// After is the last transaction that the caller has. If it is nil, the feed
	// starts at the oldest transaction that a replica retains.
	After *Token
	// ClusterID, unless empty, is the cluster that issued After; another one refuses the feed. It is needed
	// for a token that a cluster from before format version 3 issued before its upgrade to version 4.
	ClusterID string
	// Follow waits for new transactions. Otherwise the feed ends once it has all
	// that were committed when it started.
	Follow bool
	// Splits says that the caller reads the feed of each new shard in Change.Splits. Otherwise the feed ends with ErrSplit there.
	Splits bool
}

// Change is a committed transaction.
type Change struct {
	// Token resumes the feed after this transaction.
	Token Token
	// Time is the primary's clock. It may step back; tokens give the order.
	Time     time.Time
	Payments []PaymentChange
	Writes   []WriteChange
	// Splits lists the shards in whose feeds some keys continue from here. It needs ChangeOptions.Splits.
	Splits []SplitChange
}

// SplitChange is the start of a new shard.
type SplitChange struct {
	// Slots holds the first and the last slot of each range that has moved.
	Slots [][2]int
	// After names the new shard, and starts its feed without a gap.
	After Token
}

// PaymentChange is a payment that was executed or declined.
type PaymentChange struct {
	Key    string `json:"key"`
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	Memo   string `json:"memo"`
	// Status is "ok", or the reason why no money moved, such as "insufficient". A payment between
	// shards is "sent" on the payer's, and then "credited" on the payee's or "refunded" on the payer's.
	// A hold is "held", and then "captured" or "released" unless it times out. It has no To.
	Status string `json:"status"`
	// HoldKey is set for a capture, and TimeoutMs for a hold.
	HoldKey   string `json:"hold"`
	TimeoutMs int64  `json:"timeout_ms"`
	// TimeMs is the Unix time in the record of a payment whose Status is "ok", "sent" or "imported". An imported one has moved no money.
	TimeMs int64 `json:"time_ms"`
}

// WriteChange is one effect of a transaction, such as a payment's new balance.
type WriteChange struct {
	// Operation is "set", "del", "hset", "hdel", "zadd", "zrem", "account", or another one
	// of docs/change-feed.md.
	Operation string `json:"op"`
	Key       string `json:"key"`
	// Member is a hash's field or a sorted set's member.
	Member string `json:"member"`
	// Value is the new value or score.
	Value string `json:"value"`
}

// Changes yields the committed transactions of a shard in order, without a gap
// or a repeat. It reads from a replica, as ReadAfter does, and moves to another
// one when that fails. An error ends the feed: ErrPurged if the replicas no
// longer have the next transaction, ErrForeignToken if options.After is not in
// the shard's history, ErrSplit, or the last failure once RetryTimeout has passed.
func (c *Client) Changes(ctx context.Context, shard int, options ChangeOptions) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for lines, err := range c.ChangeLines(ctx, shard, options) {
			if err != nil {
				yield(Change{}, err)
				return
			}
			for _, line := range lines {
				if change, err := parseChange(line); !yield(change, err) || err != nil {
					return
				}
			}
		}
	}
}

// GetCommittedToken returns a token that covers all that shard has committed before the call. A feed can start after it.
func (c *Client) GetCommittedToken(ctx context.Context, shard int) (Token, error) {
	position := &feed{shard: c.getShard(shard)}
	if _, err := position.shard.listMembers(ctx); err != nil {
		return Token{}, err
	}
	defer position.disconnect()
	return position.findEnd(ctx)
}

// encodedChange is a line of the feed. Of a string and its base64 form, at most one is set.
type encodedChange struct {
	Token    string    `json:"token"`
	Time     time.Time `json:"time"`
	Payments []struct {
		PaymentChange
		KeyBytes  []byte `json:"key_base64"`
		FromBytes []byte `json:"from_base64"`
		ToBytes   []byte `json:"to_base64"`
		MemoBytes []byte `json:"memo_base64"`
		HoldBytes []byte `json:"hold_base64"`
	} `json:"payments"`
	Writes []struct {
		WriteChange
		KeyBytes    []byte `json:"key_base64"`
		MemberBytes []byte `json:"member_base64"`
		ValueBytes  []byte `json:"value_base64"`
	} `json:"writes"`
	Splits []struct {
		Slots [][2]int `json:"slots"`
		After string   `json:"after"`
	} `json:"splits"`
}

func parseChange(line string) (change Change, err error) {
	var encoded encodedChange
	if err := json.Unmarshal([]byte(line), &encoded); err != nil {
		return Change{}, fmt.Errorf("parse change: %w", err)
	}
	change = Change{Time: encoded.Time, Payments: make([]PaymentChange, len(encoded.Payments)), Writes: make([]WriteChange, len(encoded.Writes))}
	for index, p := range encoded.Payments {
		change.Payments[index] = PaymentChange{
			p.Key + string(p.KeyBytes), p.From + string(p.FromBytes), p.To + string(p.ToBytes), p.Amount, p.Memo + string(p.MemoBytes), p.Status,
			p.HoldKey + string(p.HoldBytes), p.TimeoutMs, p.TimeMs,
		}
	}
	for index, w := range encoded.Writes {
		change.Writes[index] = WriteChange{w.Operation, w.Key + string(w.KeyBytes), w.Member + string(w.MemberBytes), w.Value + string(w.ValueBytes)}
	}
	for _, split := range encoded.Splits {
		after, err := ParseToken(split.After)
		if err != nil {
			return Change{}, fmt.Errorf("parse split: %w", err)
		}
		change.Splits = append(change.Splits, SplitChange{split.Slots, after})
	}
	change.Token, err = ParseToken(encoded.Token)
	return change, err
}
