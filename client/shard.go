package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/serving/routing"
)

const (
	// failurePenalty is how long a replica is avoided after a failed request. It doubles, up to
	// maxFailurePenalty, each time that the replica fails again afterwards.
	failurePenalty    = 3 * time.Second
	maxFailurePenalty = time.Minute
	// maxStandbyCount bounds the streams of a shard that connect to every voter.
	maxStandbyCount = 8
)

// shard is the client's use of one shard.
type shard struct {
	client *Client
	index  int
	// getStreams opens the streams to the primary on first use, and puts them in idleStreams.
	getStreams  func() []*routing.Stream
	idleStreams chan *routing.Stream

	mutex     sync.Mutex
	penalties map[string]penalty // By address.
}

// penalty describes a replica whose last request has failed.
type penalty struct {
	failedAt time.Time
	duration time.Duration
}

func (p penalty) isActive() bool { return time.Since(p.failedAt) < p.duration }

func newShard(client *Client, index int) *shard {
	s := &shard{client: client, index: index, idleStreams: make(chan *routing.Stream, client.options.ConnectionCount), penalties: map[string]penalty{}}
	s.getStreams = sync.OnceValue(s.openStreams)
	return s
}

func (s *shard) getRouting() *routing.Shard { return s.client.cluster.GetShard(s.index) }

func (s *shard) openStreams() []*routing.Stream {
	streams := make([]*routing.Stream, cap(s.idleStreams))
	for index := range streams {
		options := routing.StreamOptions{Identity: s.client.identity, HasStandby: index < maxStandbyCount}
		streams[index] = s.getRouting().OpenStream(s.client.lifetime, options)
		s.idleStreams <- streams[index]
	}
	return streams
}

// acquireStream returns the stream that has been idle for longest, or else a random one.
func (s *shard) acquireStream() (stream *routing.Stream, release func()) {
	streams := s.getStreams()
	select {
	case idle := <-s.idleStreams:
		return idle, func() { s.idleStreams <- idle }
	default:
		return streams[rand.N(len(streams))], func() {}
	}
}

// listMembers waits only on the shard's first use.
func (s *shard) listMembers(ctx context.Context) ([]routing.Member, error) {
	members, err := s.client.cluster.ListMembers(ctx, s.index, s.client.options.RetryTimeout)
	if err != nil && s.client.lifetime.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrClosed, err)
	}
	return members, err
}

func (s *shard) recordFailure(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failed := s.penalties[address]
	if !failed.isActive() {
		failed.duration = min(max(2*failed.duration, failurePenalty), maxFailurePenalty)
	}
	// A silent replica can take longer to fail than another's penalty lasts. Those that
	// may have been active when this request began restart, so that its retry tries a third.
	now := time.Now()
	for other, earlier := range s.penalties {
		if !earlier.isActive() && now.Sub(earlier.failedAt) < earlier.duration+s.client.options.ResponseTimeout {
			s.penalties[other] = penalty{now, earlier.duration}
		}
	}
	s.penalties[address] = penalty{now, failed.duration}
	s.getRouting().RequestRefresh()
}

func (s *shard) recordSuccess(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.penalties[address].isActive() {
		delete(s.penalties, address)
	}
}

// chooseReplica prefers, in this order, a member that has not failed recently, that is not the
// primary, that is in the client's region, and a reader. It chooses at random among equals.
func (s *shard) chooseReplica(members []routing.Member) string {
	region, primary := s.client.options.Region, s.getRouting().GetPrimary()
	if voterIndex := slices.IndexFunc(members, routing.Member.IsVoter); region == "" && voterIndex >= 0 {
		region = members[voterIndex].Region
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	getCost := func(candidate routing.Member) (cost int) {
		hasFailed := s.penalties[candidate.Address].isActive()
		for _, isWorse := range []bool{hasFailed, candidate.Address == primary, candidate.Region != region, candidate.Role != "reader"} {
			if cost *= 2; isWorse {
				cost++
			}
		}
		return cost
	}
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return slices.MinFunc(members, func(a, b routing.Member) int { return cmp.Compare(getCost(a), getCost(b)) }).Address
}
