package routing

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// candidateTimeout is several times the length of a campaign.
const candidateTimeout = 100 * time.Millisecond

// route is the primary of one epoch, or a candidate to replace it. It is immutable.
type route struct {
	epoch gtid.Epoch
	// address is empty until a primary is known.
	address string
	// replaced is closed when another route is published.
	replaced chan struct{}
	// leadership ends when another address is published. It outlasts a re-election.
	leadership    context.Context
	endLeadership context.CancelFunc
}

// Shard holds what is known about the voters of one shard. It is safe for concurrent use.
type Shard struct {
	dialer   *Dialer
	index    int
	getSlots func() *hashslot.Map
	// getChild is nil if the Shard belongs to no Cluster.
	getChild        func(shardIndex int) *Shard
	route           atomic.Pointer[route]
	refreshRequests wakeup.Signal
	fence           fence
	leaseFloor      leaseFloor
	sessions        sessionPool
	// blockedWriters maps each user of a canceled write to its last Identity. Only a node knows which of them may write.
	blockedWriters sync.Map
	// isReplyDue is set from a request until any reply. hasReplied is set by any reply, until Cluster.checkWatches.
	isReplyDue, hasReplied atomic.Bool

	mutex  sync.Mutex
	voters []string
	// pendingChildren lists the shards that are being split from this one.
	pendingChildren []int
	// changed is closed when either of these or the slots change, or a voter accepts connections again.
	changed chan struct{}
	// elected is the address of the newest known primary.
	elected string
}

// NewShard returns a Shard without a primary.
func NewShard(dialer *Dialer, shardIndex int, getSlots func() *hashslot.Map) *Shard {
	s := &Shard{dialer: dialer, index: shardIndex, getSlots: getSlots, refreshRequests: wakeup.New(), changed: make(chan struct{})}
	s.fence.index = 1 + rand.N(math.MaxUint16)
	s.route.Store(&route{replaced: make(chan struct{}), endLeadership: func() {}})
	return s
}

// PublishPrimary moves every stream to the primary at address, if epoch is new, or if the
// primary of the known epoch has moved to that address. It never blocks.
func (s *Shard) PublishPrimary(epoch gtid.Epoch, address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	knownEpoch := s.route.Load().epoch
	hasMoved := epoch == knownEpoch && slices.Contains(s.voters, address) && !slices.Contains(s.voters, s.elected)
	if address != "" && epoch > knownEpoch || hasMoved {
		s.elected = address
		s.replaceRoute(epoch, address)
	}
}

// PublishCandidate moves every stream to a voter that is running to replace the primary
// of epoch, so that the requests are there when it wins. They return unless it does so in time.
func (s *Shard) PublishCandidate(epoch gtid.Epoch, address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.route.Load(); address == "" || epoch != current.epoch || current.address != s.elected {
		return
	}
	s.replaceRoute(epoch, address)
	time.AfterFunc(candidateTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.route.Load().epoch == epoch {
			s.replaceRoute(epoch, s.elected)
		}
	})
}

// replaceRoute needs the mutex.
func (s *Shard) replaceRoute(epoch gtid.Epoch, address string) {
	previous := s.route.Load()
	next := *previous
	next.epoch, next.address, next.replaced = epoch, address, make(chan struct{})
	if address != previous.address {
		next.leadership, next.endLeadership = context.WithCancel(context.Background())
		defer previous.endLeadership()
	}
	s.route.Store(&next)
	close(previous.replaced)
	if !slices.Contains(s.voters, address) {
		s.RequestRefresh()
	}
}

// Route says which nodes serve a shard's writes.
type Route struct {
	// Primary is the address of the newest known primary, or "".
	Primary string
	// Voters holds the addresses of the nodes that can become the primary. It must not be changed.
	Voters []string
	// Replaced is closed once a later election is known.
	Replaced <-chan struct{}
}

// GetRoute returns the current route.
func (s *Shard) GetRoute() Route {
	current := s.route.Load()
	return Route{Primary: current.address, Voters: s.listVoters(), Replaced: current.replaced}
}

// GetPrimary returns the address of the newest known primary, or "".
func (s *Shard) GetPrimary() string { return s.route.Load().address }

// SetVoters sets the addresses to which streams keep standby connections. It keeps addresses.
func (s *Shard) SetVoters(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Equal(addresses, s.voters) {
		s.voters = addresses
		s.notifyStreamsLocked()
	}
}

// setPendingChildren returns those of children that are new.
func (s *Shard) setPendingChildren(children []int) (added []int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added = slices.DeleteFunc(slices.Clone(children), func(child int) bool { return slices.Contains(s.pendingChildren, child) })
	if s.pendingChildren = children; len(added) > 0 {
		s.notifyStreamsLocked()
	}
	return added
}

func (s *Shard) listPendingChildren() []int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pendingChildren
}

func (s *Shard) notifyStreams() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notifyStreamsLocked()
}

func (s *Shard) notifyStreamsLocked() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// recordRequest and recordReply follow each system call of a stream, so they write only a change.
func (s *Shard) recordRequest() {
	if !s.isReplyDue.Load() {
		s.isReplyDue.Store(true)
	}
}

func (s *Shard) recordReply() {
	if s.isReplyDue.Load() {
		s.isReplyDue.Store(false)
		s.hasReplied.Store(true)
	}
}

// watchChanges returns the channel that the next notifyStreams closes.
func (s *Shard) watchChanges() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed
}

func (s *Shard) listVoters() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.voters
}

// RequestRefresh makes a Cluster list the shard's members again soon.
func (s *Shard) RequestRefresh() { s.refreshRequests.Notify() }

// FindKey returns some key of the shard.
func (s *Shard) FindKey() string {
	slots := s.getSlots()
	for number := 0; ; number++ {
		if key := strconv.Itoa(number); slots.GetKeyOwner(key) == s.index || len(slots.ListRanges(s.index)) == 0 {
			return key
		}
	}
}
