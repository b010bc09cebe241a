package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
)

const (
	// guaranteedSize is the memory that a client gets whatever the others hold.
	guaranteedSize = 32 << 10
	// freeInputSize is the unfinished input that counts as a connection's fixed overhead.
	freeInputSize = 64 << 10
)

// quota is one client's share of the gateway's memory. Requests wait once half
// of the budget is in use, which leaves the other half for their replies.
type quota struct {
	budget  *memorybudget.Budget
	account *memorybudget.Account
	// admission is shared by all clients. Requests that were admitted together could leave no memory for their replies.
	admission *sync.Mutex
	// input covers a large unfinished request or transaction, and belongs to the socket's
	// task. inputSince is the time of its admission, or nil if there is none.
	input      memorybudget.Reservation
	inputSince atomic.Pointer[time.Time]
}

func (q *quota) initialize(budget *memorybudget.Budget, admission *sync.Mutex) {
	q.budget, q.account, q.admission = budget, budget.NewAccount(), admission
	q.input.Account = q.account
}

// tryReserveInput reports whether the other clients leave memory to continue after size bytes
// of unfinished input. Such input frees its memory only by finishing, so it waits at most once.
// Input that isLarge reserves a whole request. Watched keys and short transactions count at their size.
func (q *quota) tryReserveInput(size int, isLarge bool) bool {
	if size <= freeInputSize {
		q.releaseInput()
		return true
	}
	if isLarge {
		size = max(size, resp.MaxRequestSize)
	}
	if q.input.Size() < min(size, resp.MaxRequestSize) {
		q.admission.Lock()
		defer q.admission.Unlock()
		if q.budget.IsUnderPressure() {
			return false
		}
		q.inputSince.Store(new(time.Now()))
	}
	q.input.Resize(size)
	return true
}

func (q *quota) releaseInput() {
	if q.input.Size() > 0 {
		q.input.Resize(0)
		q.inputSince.Store(nil)
	}
}

func (q *quota) getInputDuration() time.Duration {
	if admittedAt := q.inputSince.Load(); admittedAt != nil {
		return time.Since(*admittedAt)
	}
	return 0
}

func (q *quota) isAtLimit() bool { return q.account.Used() >= q.budget.AccountLimit() }

// isBacklogBelowLimit turns true once the client's own requests are answered and their replies read.
func (q *quota) isBacklogBelowLimit() bool {
	return q.account.Used()-q.input.Size() < q.budget.AccountLimit() && (q.input.Size() > 0 || !q.causesPressure())
}

// canHold reports whether there is memory for a reply of size bytes.
func (q *quota) canHold(size int) bool {
	return q.account.Used()+size <= guaranteedSize || !q.isAtLimit() && !q.budget.IsExhausted()
}

// causesPressure reports whether the client holds memory that others are waiting for.
func (q *quota) causesPressure() bool {
	return q.account.Used() > guaranteedSize && q.budget.IsUnderPressure()
}
