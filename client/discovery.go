package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/hashslot"
)

const (
	// The member list is refreshed every maxRefreshInterval, and up to once per
	// minRefreshInterval while requests fail.
	minRefreshInterval = 500 * time.Millisecond
	maxRefreshInterval = 30 * time.Second
	// hedgeDelay is how long describeShard waits before asking one more node.
	hedgeDelay = 200 * time.Millisecond
)

// shardDescription is a reply to CASCADE.ROUTE.
type shardDescription struct {
	shardCount int
	epoch      uint64
	primary    string
	members    []member
}

// requestRefresh asks for an early refresh of the member list.
func (s *shard) requestRefresh() {
	s.refreshRequests.Notify()
}

// refreshMembers keeps the member list current until the client is closed.
func (s *shard) refreshMembers() {
	lifetime := s.client.lifetime
	for lifetime.Err() == nil {
		description, err := s.client.describeShard(lifetime, s.index, s.listKnownAddresses())
		if err == nil {
			s.applyDescription(description)
		}
		wakeup.Sleep(lifetime, minRefreshInterval)
		if err == nil {
			select {
			case <-s.refreshRequests:
			case <-time.After(maxRefreshInterval):
			case <-lifetime.Done():
			}
		}
	}
}

// listKnownAddresses returns the members' addresses in random order, followed
// by the configured ones.
func (s *shard) listKnownAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var addresses []string
	for _, index := range rand.Perm(len(s.members)) {
		addresses = append(addresses, s.members[index].address)
	}
	return append(addresses, s.client.options.Addresses...)
}

func (s *shard) applyDescription(description shardDescription) {
	s.publishPrimary(description.epoch, description.primary)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.members == nil {
		close(s.described)
	}
	s.members, s.voters = description.members, nil
	for _, member := range s.members {
		if !member.isVoter() {
			continue
		}
		s.voters = append(s.voters, member.address)
		if _, isMaintained := s.standbys[member.address]; !isMaintained {
			s.standbys[member.address] = nil
			s.client.startGoroutine(func() { s.maintainStandby(member.address) })
		}
	}
}

// describeShard returns the first answer to CASCADE.ROUTE. It asks addresses
// in order, moving on after a failure or hedgeDelay.
func (c *Client) describeShard(ctx context.Context, shardIndex int, addresses []string) (shardDescription, error) {
	policy := hedge.Policy{
		TargetCount: len(addresses), MaxAttempts: len(addresses), Preferred: new(atomic.Int32), Delay: hedgeDelay,
	}
	return hedge.Do(ctx, policy, func(ctx context.Context, index int) (shardDescription, error) {
		return c.queryDescription(ctx, shardIndex, addresses[index])
	})
}

func (c *Client) queryDescription(ctx context.Context, shardIndex int, address string) (shardDescription, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.ResponseTimeout)
	defer cancel()
	connection := c.openConnection(address, controlScale)
	defer connection.close()
	description, err := parseDescription(c.queryOwnCluster(ctx, connection, "CASCADE.ROUTE", strconv.Itoa(shardIndex)))
	if err != nil {
		return shardDescription{}, fmt.Errorf("describe shard=%d at address=%s: %w", shardIndex, address, err)
	}
	return description, nil
}

// queryOwnCluster fails if the node belongs to another cluster than the first that
// stated one, as a node that has taken over a member's address may. Nodes of
// the first release state none.
func (c *Client) queryOwnCluster(ctx context.Context, node *connection, command ...string) Reply {
	replies := node.send(ctx, []string{"INFO", "cluster"}, command)
	info, err := replies[0].ToString()
	if err != nil {
		return valkey.NewErrorResult(err)
	}
	if _, rest, isStated := strings.Cut(info, "cluster_id:"); isStated {
		clusterID, _, _ := strings.Cut(rest, "\r")
		if c.clusterID.CompareAndSwap(nil, &clusterID); *c.clusterID.Load() != clusterID {
			return valkey.NewErrorResult(fmt.Errorf("address=%s serves cluster_id=%s, expected %s", node.address, clusterID, *c.clusterID.Load()))
		}
	}
	return replies[1]
}

func parseDescription(reply Reply) (shardDescription, error) {
	fields, err := parseArray(reply, 4)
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
	if shardCount < 1 || shardCount > hashslot.Count || len(entries) == 0 {
		return shardDescription{}, fmt.Errorf("invalid reply: shard_count=%d member_count=%d", shardCount, len(entries))
	}
	description := shardDescription{shardCount: int(shardCount), epoch: epoch, primary: primary}
	for _, entry := range entries {
		labels, err := entry.AsStrSlice()
		if err != nil || len(labels) < 3 {
			return shardDescription{}, fmt.Errorf("invalid member %s: expected address, role and region", entry.String())
		}
		description.members = append(description.members, member{address: labels[0], role: labels[1], region: labels[2]})
	}
	return description, nil
}

// parseArray returns the elements of an array reply of at least minLength.
func parseArray(reply Reply, minLength int) ([]valkey.ValkeyMessage, error) {
	elements, err := reply.ToArray()
	if err == nil && len(elements) < minLength {
		return nil, fmt.Errorf("reply has %d elements, expected %d", len(elements), minLength)
	}
	return elements, err
}
