package node

import (
	"maps"
	"sync"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

// channelWindow is the least time for which a payment keeps its channel active. The most is twice that.
const channelWindow = time.Second

// channelMeter computes election.Service.ChannelCount. It is safe for concurrent use.
type channelMeter struct {
	mutex sync.Mutex
	// isRecent has a key for each active shard. It is true if that has had a payment since rotatedAt.
	isRecent  map[int]bool
	rotatedAt time.Time
}

// recordEntries takes payments to other shards.
func (m *channelMeter) recordEntries(entries []channel.Queued) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isRecent == nil {
		m.isRecent = map[int]bool{}
	}
	for index := range entries {
		m.isRecent[entries[index].Destination] = true
	}
}

// countActive must be called more often than channelWindow.
func (m *channelMeter) countActive(now time.Time) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.rotatedAt) >= channelWindow {
		maps.DeleteFunc(m.isRecent, func(_ int, isRecent bool) bool { return !isRecent })
		for shard := range m.isRecent {
			m.isRecent[shard] = false
		}
		m.rotatedAt = now
	}
	return len(m.isRecent)
}

func (r *ReplicaRuntime) handleEntries(epoch gtid.Epoch, entries []channel.Queued) {
	r.channels.HandleEntries(epoch, entries)
	r.channelMeter.recordEntries(entries)
}
