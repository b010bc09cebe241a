package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/hashslot"
)

const (
	// watcherCount voters are long-polled per shard. Three outlast the loss of
	// the primary's zone together with one more voter.
	watcherCount = 3
	// watchDuration is the timeout of one CASCADE.WAITPRIMARY, and watchGrace
	// how much later the reply may come before the watcher moves on.
	watchDuration = 2 * time.Second
	watchGrace    = time.Second
	// watchRetryDelay spaces a watcher's attempts after a failure.
	watchRetryDelay = 50 * time.Millisecond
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

// watchPrimary keeps one CASCADE.WAITPRIMARY outstanding on a node other than
// the primary, so that a failover is noticed without any timeout.
func (s *shard) watchPrimary() {
	lifetime := s.client.lifetime
	select {
	case <-s.described:
	case <-lifetime.Done():
	}
	for lifetime.Err() == nil {
		target, found := s.claimWatchTarget()
		if !found {
			wakeup.Sleep(lifetime, watchDuration)
			continue
		}
		err := s.watchMember(target)
		s.releaseWatchTarget(target)
		if err != nil {
			s.recordFailure(target.address)
			wakeup.Sleep(lifetime, watchRetryDelay)
		}
	}
}

// watchMember long-polls target until it fails or is no longer a good choice.
func (s *shard) watchMember(target member) error {
	connection := s.client.openConnection(target.address, controlScale)
	defer connection.close()
	timeout := strconv.FormatInt(watchDuration.Milliseconds(), 10)
	for {
		ctx, cancel := context.WithTimeout(s.client.lifetime, watchDuration+watchGrace)
		knownEpoch := strconv.FormatUint(s.route.Load().epoch, 10)
		fields, err := parseArray(connection.send(ctx, []string{"CASCADE.WAITPRIMARY", knownEpoch, timeout})[0], 3)
		cancel()
		if err != nil {
			return err
		}
		shardIndex, shardErr := fields[0].AsInt64()
		epoch, epochErr := fields[1].AsUint64()
		address, addressErr := fields[2].ToString()
		if err := errors.Join(shardErr, epochErr, addressErr); err != nil {
			return err
		}
		if int(shardIndex) != s.index {
			return fmt.Errorf("address=%s serves shard=%d, expected %d", target.address, shardIndex, s.index)
		}
		s.publishPrimary(epoch, address)
		if address == target.address || !target.isVoter() {
			return nil
		}
	}
}

// claimWatchTarget picks a member that no other watcher polls. Voters hear of
// a failover first; the others matter when no voter is left.
func (s *shard) claimWatchTarget() (member, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(s.members), func(m member) bool { return s.watched[m.address] })
	if len(candidates) == 0 {
		return member{}, false
	}
	target := s.chooseMemberLocked(candidates, func(candidate member) int {
		if candidate.isVoter() {
			return 0
		}
		return 1
	})
	s.watched[target.address] = true
	return target, true
}

func (s *shard) releaseWatchTarget(target member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.watched, target.address)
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
	s.members = description.members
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
	description, err := parseDescription(connection.send(ctx, []string{"CASCADE.ROUTE", strconv.Itoa(shardIndex)})[0])
	if err != nil {
		return shardDescription{}, fmt.Errorf("describe shard=%d at address=%s: %w", shardIndex, address, err)
	}
	return description, nil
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
