package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

const (
	// watchDuration is the timeout of one CASCADE.WAITPRIMARY, and watchGrace
	// how much later the reply may come before the connection is replaced.
	watchDuration = 2 * time.Second
	watchGrace    = time.Second
	// The delay before reconnecting to a voter doubles within these bounds.
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = 500 * time.Millisecond
)

// A standby is a connection to a voter other than the primary. It blocks in
// CASCADE.WAITPRIMARY, so whichever voter wins an election says so itself, without
// any timeout. That reply also frees the connection, which then carries the
// re-sent requests: they wait for no TCP, TLS or authentication handshake.

// maintainStandby keeps a standby on the voter at address whenever that is not the
// primary, until it leaves the shard.
func (s *shard) maintainStandby(address string) {
	lifetime := s.client.lifetime
	for delay := minReconnectDelay; lifetime.Err() == nil; {
		standby, route, isVoter := s.prepareStandby(address)
		switch {
		case !isVoter:
			return
		case standby == nil:
			select {
			case <-route.replaced:
			case <-lifetime.Done():
			}
		case s.waitForPrimary(standby, route.epoch) == nil:
			delay = minReconnectDelay
		default:
			s.closeStandby(address)
			s.recordFailure(address)
			wakeup.Sleep(lifetime, delay)
			delay = min(2*delay, maxReconnectDelay)
		}
	}
}

// prepareStandby returns the route, and the standby of address unless that is the route's primary.
func (s *shard) prepareStandby(address string) (standby *connection, current *route, isVoter bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	standby, current = s.standbys[address], s.route.Load()
	if !slices.Contains(s.voters, address) {
		if delete(s.standbys, address); standby != nil {
			standby.close()
		}
		return nil, current, false
	}
	if standby == nil && current.getAddress() != address {
		standby = s.client.openConnection(address, s.client.getPipelineScale()-2)
		s.standbys[address] = standby
	}
	return standby, current, true
}

func (s *shard) closeStandby(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if standby := s.takeStandbyLocked(address); standby != nil {
		standby.close()
	}
}

// takeStandbyLocked passes the standby of address, if there is one, to the caller.
func (s *shard) takeStandbyLocked(address string) *connection {
	standby := s.standbys[address]
	if standby != nil {
		s.standbys[address] = nil
	}
	return standby
}

// waitForPrimary runs one CASCADE.WAITPRIMARY, and publishes its result.
func (s *shard) waitForPrimary(standby *connection, knownEpoch uint64) error {
	ctx, cancel := context.WithTimeout(s.client.lifetime, watchDuration+watchGrace)
	defer cancel()
	fields, err := parseArray(s.client.queryOwnCluster(ctx, standby,
		"CASCADE.WAITPRIMARY", strconv.FormatUint(knownEpoch, 10), strconv.FormatInt(watchDuration.Milliseconds(), 10)), 3)
	if err != nil {
		return err
	}
	shardIndex, shardErr := fields[0].AsInt64()
	epoch, epochErr := fields[1].AsUint64()
	address, addressErr := fields[2].ToString()
	switch err := errors.Join(shardErr, epochErr, addressErr); {
	case err != nil:
		return err
	case int(shardIndex) != s.index:
		return fmt.Errorf("address=%s serves shard=%d, expected %d", standby.address, shardIndex, s.index)
	case epoch > knownEpoch && address == "":
		return fmt.Errorf("address=%s does not know the primary of epoch=%d", standby.address, epoch)
	}
	s.publishPrimary(epoch, address)
	return nil
}
