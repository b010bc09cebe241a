package fairshare

import (
	"sync"
	"time"
)

// The times of a Shedder.
const (
	// MaxSharedDelay is the wait in its socket after which a request is late. MaxSoleDelay replaces it if no other account uses the node.
	MaxSharedDelay = 100 * time.Millisecond
	MaxSoleDelay   = time.Second
	// GracePeriod is how long an account's requests may be late before any is refused. It covers the burst after a failover or stall.
	GracePeriod = 2 * time.Second
	// An overload ends when no request has been late for recoveryPeriod beyond the allowed delay.
	recoveryPeriod = 500 * time.Millisecond
	// RefusalDuration is the least time for which a connection that does not acknowledge a refusal is refused.
	RefusalDuration = 250 * time.Millisecond
)

// LateRequest describes a request that has waited for its account's turn.
type LateRequest struct {
	ConnectionID int64
	// HasLaterInput says that the client has sent more without waiting for the reply.
	HasLaterInput bool
	// MaxDelay is MaxSharedDelay or MaxSoleDelay, which the request has exceeded.
	MaxDelay time.Duration
	// Progress is the result of Window.MeasureProgress.
	Progress time.Duration
	// ConnectionCount counts the account's connections that wait for their turn.
	ConnectionCount int
}

// Shedder decides which late connections of one account are refused. It is safe for concurrent use.
//
// The backlog of a single connection is no overload: that is a bulk load, and TCP slows it down.
// Nor is one that mostly consists of pipelines whose clients wait for the replies, because it cannot grow.
type Shedder struct {
	mutex sync.Mutex
	// Requests of several connections have been late from overloadStart until lastLateAt.
	overloadStart, lastLateAt time.Duration
	lastConnectionID          int64
	isOverloaded              bool
	// growthScore rises with each late request that HasLaterInput, and falls with any other.
	growthScore   int
	nextRefusalAt time.Duration
}

// ShouldRefuse records a late request, and reports whether its connection is refused.
func (s *Shedder) ShouldRefuse(now time.Duration, request LateRequest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	const maxGrowthScore = 64
	if !request.HasLaterInput {
		s.growthScore = max(s.growthScore-1, -maxGrowthScore)
		return false
	}
	if s.growthScore = min(s.growthScore+1, maxGrowthScore); s.growthScore <= 0 {
		return false
	}
	if now-s.lastLateAt > request.MaxDelay+recoveryPeriod {
		s.overloadStart, s.isOverloaded = now, false
	}
	if request.ConnectionID != s.lastConnectionID {
		s.lastConnectionID, s.lastLateAt = request.ConnectionID, now
	}
	s.isOverloaded = s.isOverloaded || min(s.lastLateAt-s.overloadStart, request.Progress) >= GracePeriod
	if !s.isOverloaded || request.Progress == 0 || now < s.nextRefusalAt {
		return false
	}
	// Connections become late together. Refusing them together would leave the node idle for RefusalDuration.
	// At this pace at most a fifth are being refused. Each also loses its backlog, so that suffices for any excess.
	const maxCatchUp = 5 * time.Millisecond
	s.nextRefusalAt = max(s.nextRefusalAt, now-maxCatchUp) + 4*RefusalDuration/time.Duration(max(1, request.ConnectionCount))
	return true
}
