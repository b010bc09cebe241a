package outbox

import (
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

// A sender gets new entries from the executor. It loads from the outbox only those that an earlier primary has added, or that did not fit.

const (
	// maxQueueSize bounds a channel's entries in memory. The others are loaded loadSize bytes at a time.
	maxQueueSize = 8 << 20
	loadSize     = 256 << 10
	// queuedOverhead is the memory of a channel.Queued without its encoding.
	queuedOverhead = 64
)

func getQueuedSize(entry channel.Queued) int { return len(entry.Encoded) + queuedOverhead }

// getQueueLimit returns the size at which the queue takes no further entry. Channels that are stuck cannot lower it below an even part of the budget.
func (s *sender) getQueueLimit() int {
	d := s.dispatcher
	return min(max(d.options.MemoryBudget/len(d.channels), d.options.MemoryBudget-d.queueSize+s.queueSize, 2), maxQueueSize)
}

func (s *sender) addQueueSize(change int) {
	s.queueSize += change
	s.dispatcher.queueSize += change
}

func (s *sender) getNextNumber() uint64 { return s.getPosition(len(s.queue)).Number + 1 }

// enqueue takes an entry that has just committed.
func (s *sender) enqueue(entry channel.Queued) {
	if s.appendEntry(entry) || s.hasHead && entry.Position.Number < s.getNextNumber() {
		return
	}
	if count := len(s.later); count > 0 && s.later[count-1].Position.Number+1 != entry.Position.Number {
		s.dropLater(count)
	}
	s.later, s.laterSize = append(s.later, entry), s.laterSize+getQueuedSize(entry)
	s.addQueueSize(getQueuedSize(entry))
	// The newest are kept, because storage is most likely to lack those.
	for len(s.later) > 0 && s.queueSize > s.getQueueLimit() {
		s.dropLater(1)
	}
}

// appendEntry reports whether entry continues the queue, and fits.
func (s *sender) appendEntry(entry channel.Queued) bool {
	if s.raiseLast(entry.Position.Number); entry.GetKind() != channel.KindCredit {
		s.lastLeg = max(s.lastLeg, entry.Position.Number)
	}
	if !s.hasHead || entry.Position.Number != s.getNextNumber() {
		return false
	}
	for len(s.later) > 0 && s.queueSize >= s.getQueueLimit() {
		s.dropLater(1)
	}
	if s.queueSize >= s.getQueueLimit() {
		return false
	}
	s.queue = append(s.queue, entry)
	s.addQueueSize(getQueuedSize(entry))
	s.joinLater()
	return true
}

// dropLater removes the first count entries of later.
func (s *sender) dropLater(count int) {
	for _, entry := range s.later[:count] {
		s.laterSize -= getQueuedSize(entry)
		s.addQueueSize(-getQueuedSize(entry))
	}
	clear(s.later[:count])
	s.later = s.later[count:]
}

// joinLater moves later to the queue if no gap is left between them.
func (s *sender) joinLater() {
	if next := s.getNextNumber(); len(s.later) > 0 && s.later[0].Position.Number <= next {
		s.dropLater(int(min(next-s.later[0].Position.Number, uint64(len(s.later)))))
		s.queue, s.later, s.laterSize = append(s.queue, s.later...), nil, 0
	}
}

// load reads the entries after the queue from storage, or with isUnapplied from the executor's newest state.
func (s *sender) load(isUnapplied bool) {
	s.isLoading = true
	end, newCall := s.getPosition(len(s.queue)).Number, command.NewLoadCall
	if isUnapplied {
		newCall = command.NewUnappliedLoadCall
	}
	s.dispatcher.execute(newCall(s.id, end, loadSize), func(result *command.ChannelResult) {
		if s.isLoading = false; result != nil {
			if !s.hasLoaded && end == s.delivered.Number {
				s.backlogTimeMs = result.FirstEntryTimeMs
			}
			s.hasLoaded = s.hasLoaded || len(result.Entries) > 0
			for _, entry := range result.Entries {
				// A later entry may be uncommitted, or a later primary's, whose frame's time this node's clock has not passed.
				if entry.Position.Number <= s.last {
					s.appendEntry(entry)
				}
			}
		}
		switch {
		case s.getPosition(len(s.queue)).Number != end:
		case !isUnapplied && result != nil && len(result.Entries) == 0: // Storage has not applied them yet.
			s.load(true)
		default:
			s.loadAt = s.dispatcher.now + TickInterval
		}
		s.advance()
	})
}
