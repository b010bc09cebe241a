package wal

import (
	"slices"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
)

// replacedConfiguration was in force until the configuration frame at sequence.
type replacedConfiguration struct {
	sequence gtid.Sequence
	payload  string
}

// extend moves the end of the log past f. The caller holds mutex.
func (l *Log) extend(f frame.Frame) {
	if f.Kind() == frame.KindConfiguration {
		l.replaced = append(l.replaced, replacedConfiguration{f.FirstSequence(), l.last.Configuration})
	}
	l.last = f.Extend(l.last)
}

// revertConfiguration forgets the configuration frames after sequence, and
// returns the configuration that is then in force (A3).
func (l *Log) revertConfiguration(sequence gtid.Sequence) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.replaced, func(r replacedConfiguration) bool { return r.sequence > sequence })
	if index < 0 {
		return l.last.Configuration
	}
	payload := l.replaced[index].payload
	l.replaced = l.replaced[:index]
	return payload
}

// releaseConfigurations forgets what only a truncation before sequence would
// need. The caller holds mutex.
func (l *Log) releaseConfigurations(sequence gtid.Sequence) {
	l.replaced = slices.DeleteFunc(l.replaced, func(r replacedConfiguration) bool { return r.sequence <= sequence })
}
