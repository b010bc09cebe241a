package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
)

// maxRetiredCount bounds the shared upstreams that are retired and still open.
const maxRetiredCount = 2

// minProbeInterval bounds the connections that confirmPrimary opens to a shard without large requests.
const minProbeInterval = 500 * time.Millisecond

// trafficClass says which upstream an operation may take. A node answers each connection
// in order, so slow requests are kept apart from payments. Any higher class will also do.
type trafficClass int

const (
	// classSharedWrite is a small request with a small reply.
	classSharedWrite trafficClass = iota
	// classSharedRead is a small request whose reply is small unless a stored value is large.
	classSharedRead
	// classDedicated needs an upstream that no other client uses meanwhile.
	classDedicated
	classCount
)

// identity is interned, so that comparing and hashing it reads no string.
type identity = unique.Handle[routing.Identity]

// upstreamKey names the operations that can share an upstream.
type upstreamKey struct {
	identity identity
	shard    int
	class    trafficClass
}

// upstream is a stream to a shard's primary.
type upstream struct {
	*routing.Stream
	upstreamKey
	close context.CancelFunc
	// referenceCount counts the pool or lender, each client that has requests in a shared stream, and each deferred reply of a dedicated one.
	referenceCount atomic.Int64
	// isRetired keeps further requests away.
	isRetired atomic.Bool
	// isCongested is set from a reply that exceeds the memory of its client until the budget has room.
	isCongested atomic.Bool
	memory      *frontend.Memory
	// borrower is the client of a dedicated upstream, or nil.
	borrower atomic.Pointer[pipeline]
}

func (u *upstream) acquire() *upstream {
	u.referenceCount.Add(1)
	return u
}

func (u *upstream) release() {
	if u.referenceCount.Add(-1) == 0 {
		u.close()
	}
}

// Reserve implements routing.Memory. The replies of a dedicated upstream belong to its borrower.
func (u *upstream) Reserve(size int) (release func()) {
	borrower := u.borrower.Load()
	if borrower == nil {
		return func() {}
	}
	borrower.quota.Account.Add(size)
	return func() { borrower.quota.Account.Add(-size) }
}

// WaitForCapacity implements routing.Memory.
func (u *upstream) WaitForCapacity(ctx context.Context) {
	if u.class == classDedicated {
		wakeup.PollUntil(ctx, func() bool {
			borrower := u.borrower.Load()
			return borrower == nil || borrower.canTakeReply(u)
		})
	} else if u.isCongested.Swap(false) {
		wakeup.PollUntil(ctx, func() bool { return !u.memory.IsExhausted() })
	}
}

// largeWriteQueue describes the large writes of all clients to one shard.
type largeWriteQueue struct {
	unfinishedCount atomic.Int32
	answeredAt      atomic.Pointer[time.Time]
	// confirmedAt is when the primary last answered a probe beside large requests, and deniedAt without any.
	confirmedAt, deniedAt atomic.Pointer[time.Time]
	// isProbed is set while a probe is unanswered.
	isProbed atomic.Bool
}

// wasActiveSince reports whether a large write, other than ownCount unfinished ones, has been in the queue after start.
func (q *largeWriteQueue) wasActiveSince(start time.Time, ownCount int32) bool {
	answeredAt := q.answeredAt.Load()
	return q.unfinishedCount.Load() > ownCount || answeredAt != nil && answeredAt.After(start)
}

// sharedShard is all clients' use of one shard.
type sharedShard struct {
	largeWrites largeWriteQueue
	outage      outageState
	// lenders maps the name of an account to its *lender.
	lenders sync.Map
}

// upstreamPool opens upstreams, and owns the shared ones.
type upstreamPool struct {
	ctx          context.Context
	cluster      *routing.Cluster
	memory       *frontend.Memory
	flusher      *routing.Flusher
	retiredCount atomic.Int32

	// keylessShard is asked first for the commands of a handshake.
	keylessShard atomic.Int32
	// shards has room for any number of splits. Its elements are nil until getShard.
	shards [hashslot.Count]atomic.Pointer[sharedShard]

	mutex  sync.Mutex
	shared map[upstreamKey]*upstream
}

func newUpstreamPool(ctx context.Context, cluster *routing.Cluster, memory *frontend.Memory, flusher *routing.Flusher) *upstreamPool {
	p := &upstreamPool{ctx: ctx, cluster: cluster, memory: memory, flusher: flusher, shared: map[upstreamKey]*upstream{}}
	cluster.OnSplit = p.prepareSplit
	return p
}

func (p *upstreamPool) getShard(shard int) *sharedShard {
	if p.shards[shard].Load() == nil {
		p.shards[shard].CompareAndSwap(nil, new(sharedShard))
	}
	return p.shards[shard].Load()
}

// prepareSplit gives child the shared upstreams that source has, so that the cutover waits for no handshake.
func (p *upstreamPool) prepareSplit(source, child int) {
	p.mutex.Lock()
	keys := slices.Collect(maps.Keys(p.shared))
	p.mutex.Unlock()
	for _, key := range keys {
		if key.shard == source {
			p.acquireShared(upstreamKey{key.identity, child, key.class}).release()
		}
	}
}

// open returns a new upstream. A shared one connects to every voter.
func (p *upstreamPool) open(key upstreamKey) *upstream {
	ctx, cancel := context.WithCancel(p.ctx)
	opened := &upstream{upstreamKey: key, close: cancel, memory: p.memory}
	options := routing.StreamOptions{Identity: key.identity.Value(), HasStandby: key.class != classDedicated, WriteInterval: routing.BatchingInterval, Memory: opened}
	if opened.acquire(); options.HasStandby {
		options.Flusher = p.flusher
		context.AfterFunc(ctx, func() { p.retiredCount.Add(-1) })
	}
	opened.Stream = p.cluster.GetShard(key.shard).OpenStream(ctx, options)
	return opened
}

// acquireShared returns the upstream of key, which the caller must release.
func (p *upstreamPool) acquireShared(key upstreamKey) *upstream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shared := p.shared[key]
	if shared == nil {
		shared = p.open(key)
		p.shared[key] = shared
	}
	return shared.acquire()
}

// confirmPrimary probes the shard of key on a new connection, where no large write is ahead of the probe.
// Unless hasLargeWrite, the answer counts only if the primary reports large requests, as of direct clients or other gateways.
func (p *upstreamPool) confirmPrimary(key upstreamKey, hasLargeWrite bool) {
	queue := &p.getShard(key.shard).largeWrites
	if deniedAt := queue.deniedAt.Load(); !hasLargeWrite && deniedAt != nil && time.Since(*deniedAt) < minProbeInterval || queue.isProbed.Swap(true) {
		return
	}
	probed, outage := p.open(key), &p.getShard(key.shard).outage
	outage.probedAt.Store(new(time.Now()))
	probed.ProbeLargeRequests(func(hasLargeRequests bool) {
		if probed.close(); hasLargeWrite || hasLargeRequests {
			queue.confirmedAt.Store(new(time.Now()))
		} else {
			queue.deniedAt.Store(new(time.Now()))
		}
		outage.probedAt.Store(nil)
		queue.isProbed.Store(false)
	})
}

// retire makes further requests bypass a shared upstream, which closes once it has answered its own.
func (p *upstreamPool) retire(congested *upstream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.retiredCount.Load() < maxRetiredCount && !congested.isRetired.Swap(true) {
		p.retiredCount.Add(1)
		delete(p.shared, congested.upstreamKey)
		congested.release()
	}
}
