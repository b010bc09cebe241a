package node

import (
	"sync"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
)

const (
	// channelWindow is how long a payment keeps its channel active.
	channelWindow = 2 * time.Second
	// minBacklogDuration is how long a source must send only full deliveries to count as a bulk load. It exceeds the burst after a failover.
	minBacklogDuration = 250 * time.Millisecond
)

// channelMeter tells the election of the traffic with other shards. It is safe for concurrent use.
type channelMeter struct {
	mutex sync.Mutex
	// now is the time of the last poll, which spares the payments a reading of the clock.
	now time.Time
	// shards is indexed by the other shard.
	shards     []channelActivity
	hasBacklog bool
}

type channelActivity struct {
	// paidAt is the time of the last payment in either direction.
	paidAt time.Time
	// fullSince is that of the first delivery in the present series of full ones, or zero.
	fullSince time.Time
}

func (m *channelMeter) getActivity(shard int) *channelActivity {
	for len(m.shards) <= shard {
		m.shards = append(m.shards, channelActivity{})
	}
	return &m.shards[shard]
}

// recordEntries takes payments to other shards.
func (m *channelMeter) recordEntries(entries []channel.Queued) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range entries {
		m.getActivity(entries[index].Destination).paidAt = m.now
	}
}

// recordDelivery takes payments from source.
func (m *channelMeter) recordDelivery(source, entryCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	activity := m.getActivity(source)
	if entryCount > 0 {
		activity.paidAt = m.now
	}
	switch {
	case entryCount < channel.MaxDeliveryCount:
		activity.fullSince = time.Time{}
	case activity.fullSince.IsZero():
		activity.fullSince = m.now
	case m.now.Sub(activity.fullSince) >= minBacklogDuration:
		m.hasBacklog = true
	}
}

// poll returns election.Service.ChannelCount, and whether a source has worked off a backlog since the last call.
func (m *channelMeter) poll(now time.Time) (activeCount int, hasBacklog bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	activeSince := now.Add(-channelWindow)
	for index := range m.shards {
		if m.shards[index].paidAt.After(activeSince) {
			activeCount++
		} else {
			m.shards[index].fullSince = time.Time{}
		}
	}
	hasBacklog, m.hasBacklog, m.now = m.hasBacklog, false, now
	return activeCount, hasBacklog
}

func (r *ReplicaRuntime) handleEntries(epoch gtid.Epoch, entries []channel.Queued) {
	r.channels.HandleEntries(epoch, entries)
	r.channelMeter.recordEntries(entries)
}
