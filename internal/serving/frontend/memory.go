package frontend

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/memorybudget"
)

// StallTimeout is how long a client may keep memory from others by not reading its replies or not finishing its request.
const StallTimeout = time.Second

// MemoryOptions configures a Memory.
type MemoryOptions struct {
	// Size is the budget in bytes.
	Size int
	// GuaranteedSize is what a connection may hold whatever the others do.
	GuaranteedSize int
	// OnEviction is called before a stalled connection that holds size bytes is aborted.
	OnEviction func(evicted *Connection, size int)
}

// Memory is the memory for the requests and replies of all connections. It is safe for concurrent use.
type Memory struct {
	*memorybudget.Budget
	options   MemoryOptions
	createdAt time.Time
	// isOvercommitted is set while one Quota may exceed the budget.
	isOvercommitted atomic.Bool
	// watchSize is the memory of all watched keys. They are held for any time, so they have a limit beside the budget.
	watchSize       atomic.Int64
	evictionLimiter rate.Sometimes
	// connections has a key for each open *Connection.
	connections sync.Map
}

// NewMemory returns a Memory without connections.
func NewMemory(options MemoryOptions) *Memory {
	return &Memory{
		Budget: memorybudget.NewBudget(options.Size), options: options, createdAt: time.Now(),
		evictionLimiter: rate.Sometimes{Interval: StallTimeout / 10},
	}
}

// GetUptime reads a monotonic clock whose readings fit an atomic integer and are never 0.
func (m *Memory) GetUptime() time.Duration { return time.Since(m.createdAt) + 1 }

// ConvertToUptime returns what GetUptime read at instant.
func (m *Memory) ConvertToUptime(instant time.Time) time.Duration {
	return instant.Sub(m.createdAt) + 1
}

// IsUnused reports whether nothing is charged.
func (m *Memory) IsUnused() bool {
	return m.Used() == 0 && m.watchSize.Load() == 0 && !m.isOvercommitted.Load()
}

// RelievePressure disconnects the clients that hold the most memory while they keep
// the server waiting. Without pressure, a slow client is only slowed down.
func (m *Memory) RelievePressure() {
	if m.IsUnderPressure() {
		m.evictionLimiter.Do(m.evictStalledClients)
	}
}

func (m *Memory) evictStalledClients() {
	type candidate struct {
		*Connection
		size int
	}
	var candidates []candidate
	excessSize := m.Used() - m.options.Size/2
	for key := range m.connections.Range {
		switch c := key.(*Connection); {
		case c.Context.Err() != nil:
			excessSize -= c.Quota.Account.Used()
		case max(c.Output.getStallDuration(), c.Quota.getStallDuration()) >= StallTimeout:
			candidates = append(candidates, candidate{c, c.Quota.Account.Used()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.size, a.size) })
	for _, evicted := range candidates {
		if excessSize < 0 {
			return
		}
		excessSize -= evicted.size
		m.options.OnEviction(evicted.Connection, evicted.size)
		evicted.Abort()
	}
}
