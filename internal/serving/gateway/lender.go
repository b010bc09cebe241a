package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxDedicatedCount bounds an account's dedicated upstreams to one shard, and so the connections that its requests can open to its primary.
// Only lendBeyondLimit exceeds it, by at most one for each loan of another shard.
const maxDedicatedCount = 12

// lender lends the dedicated upstreams of one account and shard, each to one client at a time, so that no account waits for another. It is safe for concurrent use.
type lender struct {
	// answeredAt is when a lent upstream last delivered a reply, which is progress for the clients that wait.
	answeredAt atomic.Pointer[time.Time]
	hasWaiters atomic.Bool

	mutex     sync.Mutex
	lentCount int
	idle      []*upstream
	waiters   []loanRequest
}

type loanRequest struct {
	key      upstreamKey
	borrower *pipeline
}

func (p *upstreamPool) getLender(shard int, owner identity) *lender {
	lenders, user := &p.getShard(shard).lenders, owner.Value().User
	value, isFound := lenders.Load(user)
	if !isFound {
		value, _ = lenders.LoadOrStore(user, new(lender))
	}
	return value.(*lender)
}

// borrow returns an upstream of key, or nil. In that case it calls borrower.acceptLoan later, in the order of the requests.
func (p *upstreamPool) borrow(key upstreamKey, borrower *pipeline) *upstream {
	l := p.getLender(key.shard, key.identity)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lentCount < maxDedicatedCount {
		return p.lendLocked(l, loanRequest{key, borrower})
	}
	l.waiters = append(l.waiters, loanRequest{key, borrower})
	l.hasWaiters.Store(true)
	return nil
}

func (p *upstreamPool) lendLocked(l *lender, request loanRequest) *upstream {
	var lent *upstream
	if index := slices.IndexFunc(l.idle, func(idle *upstream) bool { return idle.upstreamKey == request.key }); index >= 0 {
		lent = l.idle[index]
		l.idle = slices.Delete(l.idle, index, index+1)
	} else {
		if len(l.idle) > 0 && l.lentCount+len(l.idle) >= maxDedicatedCount { // The idle ones have other identities.
			l.idle[0].release()
			l.idle = slices.Delete(l.idle, 0, 1)
		}
		lent = p.open(request.key)
	}
	l.lentCount++
	lent.borrower.Store(request.borrower)
	return lent
}

// endLoan takes back an upstream whose operations are finished or deferred. It closes a retired one, which may still owe replies.
func (p *upstreamPool) endLoan(returned *upstream) {
	returned.borrower.Store(nil)
	l := p.getLender(returned.shard, returned.identity)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lentCount--; returned.isRetired.Load() || l.lentCount >= maxDedicatedCount {
		returned.release()
	} else {
		l.idle = append(l.idle, returned)
	}
	if len(l.waiters) > 0 && l.lentCount < maxDedicatedCount {
		p.serveWaiterLocked(l, 0)
	}
}

// lendBeyondLimit ends the wait of borrower for an upstream of l, if it still waits.
func (p *upstreamPool) lendBeyondLimit(l *lender, borrower *pipeline) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.waiters, func(waiter loanRequest) bool { return waiter.borrower == borrower }); index >= 0 {
		p.serveWaiterLocked(l, index)
	}
}

func (p *upstreamPool) serveWaiterLocked(l *lender, index int) {
	next := l.waiters[index]
	l.waiters = slices.Delete(l.waiters, index, index+1)
	l.hasWaiters.Store(len(l.waiters) > 0)
	go next.borrower.acceptLoan(p.lendLocked(l, next)) // The caller holds the mutex of its own pipeline.
}
