package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

// failurePenalty is how long a member is avoided after a failed request.
const failurePenalty = 3 * time.Second

// route is the primary of one epoch. It is immutable.
type route struct {
	epoch    uint64
	primary  *connectionPool // Nil until a primary is known.
	replaced chan struct{}   // Closed when a higher epoch is published.
}

func (r *route) getAddress() string {
	if r.primary == nil {
		return ""
	}
	return r.primary.address
}

// member is a node of a shard.
type member struct {
	address, role, region string
}

func (m member) isVoter() bool {
	return m.role == "voter"
}

// shard is the client's knowledge of one shard.
type shard struct {
	client          *Client
	index           int
	route           atomic.Pointer[route]
	startDiscovery  func()        // Idempotent.
	described       chan struct{} // Closed once members is set.
	refreshRequests wakeup.Signal

	mutex    sync.Mutex
	members  []member
	failedAt map[string]time.Time // By address.
	voters   []string             // The addresses of the voters among members.
	// standbys has an entry, possibly nil, for each address that maintainStandby runs for.
	standbys map[string]*connection
}

func newShard(client *Client, index int) *shard {
	s := &shard{
		client:          client,
		index:           index,
		described:       make(chan struct{}),
		refreshRequests: wakeup.New(),
		failedAt:        map[string]time.Time{},
		standbys:        map[string]*connection{},
	}
	s.route.Store(&route{replaced: make(chan struct{})})
	s.startDiscovery = sync.OnceFunc(func() { client.startGoroutine(s.refreshMembers) })
	return s
}

// publishPrimary switches to the primary at address if epoch is new. Requests
// in flight to the previous primary fail at once and are re-sent.
func (s *shard) publishPrimary(epoch uint64, address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.route.Load()
	if address == "" || epoch <= previous.epoch {
		return
	}
	next := &route{epoch: epoch, primary: previous.primary, replaced: make(chan struct{})}
	if address != previous.getAddress() {
		next.primary = s.client.openConnectionPool(address, s.takeStandbyLocked(address))
	}
	s.route.Store(next)
	close(previous.replaced)
	if previous.primary != nil && previous.primary != next.primary {
		previous.primary.close()
	}
	if s.members != nil && !slices.Contains(s.voters, address) {
		s.requestRefresh()
	}
}

func (s *shard) recordFailure(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failedAt[address] = time.Now()
}

// chooseMemberLocked returns the member with the lowest cost, choosing at
// random among equals. The cost of one that failed recently exceeds all
// others; that of the primary comes next.
func (s *shard) chooseMemberLocked(candidates []member, getCost func(member) int) member {
	const primaryCost, failureCost = 1 << 8, 1 << 9
	now, primary := time.Now(), s.route.Load().getAddress()
	getTotalCost := func(candidate member) int {
		cost := getCost(candidate)
		if candidate.address == primary {
			cost += primaryCost
		}
		if now.Sub(s.failedAt[candidate.address]) < failurePenalty {
			cost += failureCost
		}
		return cost
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return slices.MinFunc(candidates, func(a, b member) int { return cmp.Compare(getTotalCost(a), getTotalCost(b)) })
}
