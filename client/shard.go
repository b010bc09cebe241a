package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/serving/routing"
)

const (
	// A replica is avoided from a failed request until it answers a probe, which follows each failure after probeDelay.
	probeDelay = 3 * time.Second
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
	hasStreams  atomic.Bool
	// creditThrottle paces the pending payments to the shard.
	creditThrottle retryThrottle

	mutex    sync.Mutex
	failures map[string]failure // By address.
	// probeToken is that of the last successful read that had one.
	probeToken Token
}

// failure describes a replica whose last request has failed.
type failure struct {
	failedAt  time.Time
	isProbing bool
}

func (c *Client) getShard(index int) *shard {
	existing, isFound := c.shards.Load(index)
	if !isFound {
		s := &shard{client: c, index: index, idleStreams: make(chan *routing.Stream, c.options.ConnectionCount), failures: map[string]failure{}}
		s.getStreams = sync.OnceValue(s.openStreams)
		existing, _ = c.shards.LoadOrStore(index, s)
	}
	return existing.(*shard)
}

// prepareSplit opens the streams to child if source has some, so that the cutover waits for no handshake.
func (c *Client) prepareSplit(source, child int) {
	if c.getShard(source).hasStreams.Load() {
		c.getShard(child).getStreams()
	}
}

func (s *shard) getRouting() *routing.Shard { return s.client.cluster.GetShard(s.index) }

func (s *shard) openStreams() []*routing.Stream {
	s.hasStreams.Store(true)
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
	s.failures[address] = failure{failedAt: time.Now(), isProbing: s.failures[address].isProbing}
	s.getRouting().RequestRefresh()
}

// recordSuccess follows a read at token, which a replica that has failed must reach before it is used again.
func (s *shard) recordSuccess(address string, token Token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.failures, address); token != (Token{}) {
		s.probeToken = token
	}
}

// probeReplica reads from a replica that has failed, so that no caller has to wait for it.
func (s *shard) probeReplica(address string, token Token) {
	_, hasFailed := s.client.readOnNode(s.client.lifetime, address, token, [][]string{{"EXISTS", s.getRouting().FindKey()}})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.failures, address); hasFailed {
		s.failures[address] = failure{failedAt: time.Now()}
	}
}

// chooseReplica prefers, in this order, a member that has not failed, or did so longest ago, that is not the
// primary, that is in the client's region, and a reader. It chooses at random among equals.
func (s *shard) chooseReplica(members []routing.Member) string {
	region, primary := s.client.options.Region, s.getRouting().GetPrimary()
	if voterIndex := slices.IndexFunc(members, routing.Member.IsVoter); region == "" && voterIndex >= 0 {
		region = members[voterIndex].Region
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range members {
		if failed, ok := s.failures[member.Address]; ok && !failed.isProbing && time.Since(failed.failedAt) >= probeDelay {
			s.failures[member.Address] = failure{failedAt: failed.failedAt, isProbing: true}
			go s.probeReplica(member.Address, s.probeToken)
		}
	}
	getCost := func(candidate routing.Member) (cost int) {
		for _, isWorse := range []bool{candidate.Address == primary, candidate.Region != region, candidate.Role != "reader"} {
			if cost *= 2; isWorse {
				cost++
			}
		}
		return cost
	}
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return slices.MinFunc(members, func(a, b routing.Member) int {
		return cmp.Or(s.failures[a.Address].failedAt.Compare(s.failures[b.Address].failedAt), cmp.Compare(getCost(a), getCost(b)))
	}).Address
}
