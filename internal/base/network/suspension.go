package network

import (
	"sync"
	"time"
)

const (
	// The first suspension lasts minSuspension. If the path breaks again within relapseInterval
	// of its end, the next one is suspensionGain times as long.
	minSuspension, maxSuspension = 5 * time.Second, 30 * time.Minute
	suspensionGain               = 8
	relapseInterval              = time.Minute
)

// datagramSuspensions holds the addresses to which UDP has failed after its handshake. Such a path
// may still answer the next handshake, so only time can end its suspension. The zero value is empty.
type datagramSuspensions struct {
	mutex     sync.Mutex
	byAddress map[string]suspension
}

type suspension struct {
	endsAt   time.Time
	duration time.Duration
}

func (s *datagramSuspensions) add(address string, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, duration := s.byAddress[address], minSuspension
	switch {
	case s.byAddress == nil:
		s.byAddress = map[string]suspension{}
	case now.Before(previous.endsAt):
		return // Another stream has reported the same failure.
	case now.Sub(previous.endsAt) < relapseInterval:
		duration = min(suspensionGain*previous.duration, maxSuspension)
	}
	s.byAddress[address] = suspension{now.Add(duration), duration}
}

func (s *datagramSuspensions) remove(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.byAddress, address)
}

func (s *datagramSuspensions) isSuspended(address string, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now.Before(s.byAddress[address].endsAt)
}
