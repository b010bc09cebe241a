package routing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// hedgeDelay is how long a query waits before it asks one more node.
const hedgeDelay = 200 * time.Millisecond

// Member is a node of a shard.
type Member struct {
	Address, Role, Region string
}

// IsVoter reports whether the member can become the primary.
func (m Member) IsVoter() bool { return m.Role == "voter" }

// shardDescription is a reply to CASCADE.ROUTE.
type shardDescription struct {
	initialShardCount int
	epoch             gtid.Epoch
	primary           string
	members           []Member
	// slotsText is a hashslot.Map in JSON. It is empty before the cluster's first split.
	slotsText string
	// source is the shard whose split creates this one.
	source    int
	hasSource bool
}

func (d shardDescription) listVoters() (addresses []string) {
	for _, member := range d.members {
		if member.IsVoter() {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

func (d shardDescription) parseSlots() (slots *hashslot.Map, err error) {
	if d.slotsText == "" {
		return hashslot.NewEvenMap(d.initialShardCount), nil
	}
	if err := json.Unmarshal([]byte(d.slotsText), &slots); err != nil || slots == nil {
		return nil, fmt.Errorf("invalid slots=%.64q: %w", d.slotsText, err)
	}
	return slots, nil
}

// describeShard returns the first answer to CASCADE.ROUTE. It starts at a random
// address, and moves on after a failure or hedgeDelay.
func (c *Cluster) describeShard(ctx context.Context, shardIndex int, addresses []string) (shardDescription, error) {
	policy := hedge.Policy{TargetCount: len(addresses), MaxAttempts: len(addresses), Preferred: new(atomic.Int32), Delay: hedgeDelay}
	policy.Preferred.Store(rand.Int32N(1 << 16))
	return hedge.Do(ctx, policy, func(ctx context.Context, index int) (shardDescription, error) {
		description, err := c.queryDescription(ctx, shardIndex, addresses[index])
		if err != nil {
			err = fmt.Errorf("describe shard=%d at address=%s: %w", shardIndex, addresses[index], err)
		}
		return description, err
	})
}

// queryDescription leaves its connection open until ctx ends.
func (c *Cluster) queryDescription(ctx context.Context, shardIndex int, address string) (shardDescription, error) {
	socket, err := c.dialer.connect(ctx, address, c.identity)
	if err != nil {
		return shardDescription{}, err
	}
	replies, err := exchangeCommands(socket, c.dialer.getResponseTimeout(), formatRouteCommand(shardIndex))
	if err != nil {
		return shardDescription{}, err
	}
	return parseRouteReply(replies[0])
}

func formatRouteCommand(shardIndex int) []string {
	return []string{"CASCADE.ROUTE", strconv.Itoa(shardIndex)}
}

func parseRouteReply(reply []byte) (shardDescription, error) {
	description, err := parseDescription(DecodeReply(reply))
	if err == nil && len(description.members) == 0 {
		err = errors.New("the node knows no member of the shard")
	}
	return description, err
}

func parseDescription(reply valkey.ValkeyResult) (shardDescription, error) {
	fields, err := ParseArray(reply, 4)
	if err != nil {
		return shardDescription{}, err
	}
	shardCount, countErr := fields[0].AsInt64()
	epoch, epochErr := fields[1].AsUint64()
	primary, primaryErr := fields[2].ToString()
	entries, entriesErr := fields[3].ToArray()
	if err := errors.Join(countErr, epochErr, primaryErr, entriesErr); err != nil {
		return shardDescription{}, err
	}
	if shardCount < 1 || shardCount > hashslot.Count {
		return shardDescription{}, fmt.Errorf("invalid reply: shard_count=%d", shardCount)
	}
	description := shardDescription{initialShardCount: int(shardCount), epoch: gtid.Epoch(epoch), primary: primary}
	if len(fields) >= 6 {
		description.slotsText, _ = fields[4].ToString() // Another type counts as absent.
		source, err := fields[5].AsInt64()
		description.source, description.hasSource = int(source), err == nil && source >= 0
	}
	for _, entry := range entries {
		labels, err := entry.AsStrSlice()
		if err != nil || len(labels) < 3 {
			return shardDescription{}, fmt.Errorf("invalid member %s: expected address, role and region", entry.String())
		}
		description.members = append(description.members, Member{Address: labels[0], Role: labels[1], Region: labels[2]})
	}
	return description, nil
}
