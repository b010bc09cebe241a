// Package memorybudget accounts for the request and reply buffers of client
// connections against one budget per node.
//
// The budget has two thresholds. At half of it the node is under pressure:
// connections that already hold memory, or need much of it, wait. The other
// half is headroom for small requests, and for the executor, which cannot wait.
package memorybudget

import (
	"errors"
	"fmt"
	"sync/atomic"
)

const (
	// freeSize is the part of each account that counts as its connection's fixed
	// overhead. A lone payment fits, and so writes to no counter that processors share.
	freeSize = 4 << 10
	// smallSize is the size up to which a Reservation may grow under pressure.
	smallSize = 32 << 10
	// A Reservation is rounded up by between minSlack and maxSlack bytes, so
	// that most calls of Grow touch no shared counter.
	minSlack = 2 << 10
	maxSlack = 64 << 10
)

var (
	// ErrExhausted reports that memory is unavailable now. A retry may succeed.
	ErrExhausted = errors.New("client buffer budget is exhausted")
	// ErrTooLarge reports a size that one connection may never hold.
	ErrTooLarge = errors.New("reply is too large")
)

// Budget is the memory that all connections share. It is safe for concurrent use.
type Budget struct {
	limit int
	used  atomic.Int64
}

// NewBudget returns a Budget of limit bytes.
func NewBudget(limit int) *Budget { return &Budget{limit: limit} }

// Used returns the number of bytes that all accounts hold beyond their free part.
func (b *Budget) Used() int { return int(b.used.Load()) }

// IsUnderPressure reports whether half of the budget is in use.
func (b *Budget) IsUnderPressure() bool { return b.Used() >= b.limit/2 }

// IsExhausted reports whether the whole budget is in use.
func (b *Budget) IsExhausted() bool { return b.Used() >= b.limit }

// AccountLimit returns the number of bytes that one account should not exceed.
func (b *Budget) AccountLimit() int { return b.limit / 4 }

// NewAccount returns an empty Account.
func (b *Budget) NewAccount() *Account { return &Account{budget: b} }

// Account is one connection's share of a Budget. It is safe for concurrent use.
type Account struct {
	budget *Budget
	used   atomic.Int64
}

// Used returns the number of bytes that the account holds.
func (a *Account) Used() int { return int(a.used.Load()) }

// Add records size bytes as allocated, or as freed if size is negative.
func (a *Account) Add(size int) {
	if size == 0 {
		return
	}
	after := a.used.Add(int64(size))
	if charge := max(after, freeSize) - max(after-int64(size), freeSize); charge != 0 {
		a.budget.used.Add(charge)
	}
}

// Reservation charges one growing buffer to Account. It is not safe for
// concurrent use.
type Reservation struct {
	Account *Account
	size    int
}

// Size returns the number of bytes reserved.
func (r *Reservation) Size() int { return r.size }

// Grow extends the reservation to at least size bytes. It returns ErrTooLarge
// above the account limit, and ErrExhausted if the budget is exhausted, or is
// under pressure while size is large and the caller canWait.
func (r *Reservation) Grow(size int, canWait bool) error {
	if size <= r.size {
		return nil
	}
	switch budget := r.Account.budget; {
	case size > budget.AccountLimit():
		return fmt.Errorf("%w: it needs more than buffer_limit=%d bytes", ErrTooLarge, budget.AccountLimit())
	case budget.IsExhausted(), canWait && size > smallSize && budget.IsUnderPressure():
		return ErrExhausted
	}
	r.Cover(size)
	return nil
}

// Cover extends the reservation to at least size bytes, which are already allocated.
func (r *Reservation) Cover(size int) {
	if size > r.size {
		r.Resize(size + min(max(size, minSlack), maxSlack))
	}
}

// Resize sets the reservation to size bytes unconditionally.
func (r *Reservation) Resize(size int) {
	r.Account.Add(size - r.size)
	r.size = size
}
