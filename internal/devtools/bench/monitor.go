package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
)

// Resources is what the nodes reported during a run.
type Resources struct {
	Roles         []RoleResources `json:"roles"`
	SnapshotCount uint64          `json:"snapshots"`
}

// RoleResources describes the nodes while they had one role.
type RoleResources struct {
	Role shard.Role `json:"role"`
	// CPUCores and EgressBytesPerSecond are means per node.
	CPUCores             float64 `json:"cpu_cores"`
	EgressBytesPerSecond float64 `json:"egress_bytes_per_second"`
	MaxRSSBytes          uint64  `json:"max_rss_bytes"`
	MaxLagMs             float64 `json:"max_lag_ms"`
	StreamOpenCount      uint64  `json:"stream_opens"`
}

// interval is one node's activity between two consecutive statuses.
type interval struct {
	start, end time.Time
	shard      int
	role       shard.Role
	lagMs      float64
	// increase holds the growth of each counter, and the RSS at the end.
	increase nodeapi.Counters
	// hadLiveParent is true if the node had no reason to open a stream: it started
	// under the parent that is still planned, and neither of the two has failed lately.
	hadLiveParent bool
}

func (i interval) getSeconds() float64 {
	return i.end.Sub(i.start).Seconds()
}

// observation is a node's latest status.
type observation struct {
	adminapi.NodeStatus
	time time.Time
}

// monitor polls the cluster's status during a run.
type monitor struct {
	admin  *adminapi.Client
	shards []int
	latest atomic.Pointer[adminapi.Status]

	// The remaining fields belong to poll until it returns.
	observations map[string]observation // By node ID.
	failedAt     map[string]time.Time   // By node ID.
	intervals    []interval
}

func newMonitor(ctx context.Context, admin *adminapi.Client, shards []int) (*monitor, error) {
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("get status: %w", err)
	}
	m := &monitor{admin: admin, shards: shards, observations: map[string]observation{}, failedAt: map[string]time.Time{}}
	m.latest.Store(&status)
	return m, nil
}

func (m *monitor) getLatest() adminapi.Status {
	return *m.latest.Load()
}

// poll records a status every second, or less often on a large fleet, from
// start until ctx ends.
func (m *monitor) poll(ctx context.Context, start time.Time) {
	const shardsPerSecond = 16
	period := time.Duration(1+len(m.getLatest().Shards)/shardsPerSecond) * time.Second
	for next := start; sleepUntil(ctx, next); {
		// Nodes are asked at once; a silent one delays only the response.
		now := time.Now()
		next = now.Add(period)
		if status, err := m.admin.GetStatus(ctx); err == nil {
			m.latest.Store(&status)
			m.observe(now, status)
		}
	}
}

func (m *monitor) observe(now time.Time, status adminapi.Status) {
	for _, shardStatus := range status.Shards {
		if !slices.Contains(m.shards, shardStatus.ID) {
			continue
		}
		for _, node := range shardStatus.Nodes {
			previous, isKnown := m.observations[node.ID]
			isDeposed := previous.Role == shard.RolePrimary && node.ID != shardStatus.Primary
			if node.State == adminapi.StateUnreachable || isDeposed || isKnown && node.PID != previous.PID {
				m.failedAt[node.ID] = now
			}
		}
		for _, node := range shardStatus.Nodes {
			if node.State != adminapi.StateUnreachable {
				m.observeNode(now, shardStatus.ID, node)
			}
		}
	}
}

func (m *monitor) observeNode(now time.Time, shard int, node adminapi.NodeStatus) {
	previous, isKnown := m.observations[node.ID]
	m.observations[node.ID] = observation{node, now}
	if !isKnown {
		return
	}
	before, after := previous.Counters, node.Counters
	if node.PID != previous.PID || after.CPUSeconds < before.CPUSeconds {
		before = nodeapi.Counters{} // The process has restarted.
	}
	hasFailed := func(id string) bool { return now.Sub(m.failedAt[id]) < postFailoverWindow }
	wasOnPlan := previous.Parent == previous.PlannedParent && node.PlannedParent == previous.PlannedParent
	m.intervals = append(m.intervals, interval{
		start: previous.time, end: now, shard: shard, role: node.Role, lagMs: node.LagMs,
		hadLiveParent: wasOnPlan && !hasFailed(previous.Parent) && !hasFailed(node.ID),
		increase: nodeapi.Counters{
			Snapshots:   after.Snapshots - before.Snapshots,
			StreamOpens: after.StreamOpens - before.StreamOpens,
			BytesSent:   after.BytesSent - before.BytesSent,
			CPUSeconds:  after.CPUSeconds - before.CPUSeconds,
			RSSBytes:    after.RSSBytes,
		},
	})
}

func (m *monitor) summarize() *Resources {
	resources := &Resources{}
	totals, seconds := map[shard.Role]RoleResources{}, map[shard.Role]float64{}
	for _, interval := range m.intervals {
		total := totals[interval.role]
		total.CPUCores += interval.increase.CPUSeconds
		total.EgressBytesPerSecond += float64(interval.increase.BytesSent)
		total.MaxRSSBytes = max(total.MaxRSSBytes, interval.increase.RSSBytes)
		total.MaxLagMs = max(total.MaxLagMs, interval.lagMs)
		total.StreamOpenCount += interval.increase.StreamOpens
		totals[interval.role] = total
		seconds[interval.role] += interval.getSeconds()
		resources.SnapshotCount += interval.increase.Snapshots
	}
	for _, role := range slices.Sorted(maps.Keys(totals)) {
		total := totals[role]
		total.Role = role
		total.CPUCores /= seconds[role]
		total.EgressBytesPerSecond /= seconds[role]
		resources.Roles = append(resources.Roles, total)
	}
	return resources
}

// measurePostFailoverWindow sets the event's EgressRatio and ReconnectCount.
func (m *monitor) measurePostFailoverWindow(event *Event) {
	var primaryRates []float64
	var peakRate float64
	for _, interval := range m.intervals {
		if interval.shard != event.Shard {
			continue
		}
		isInWindow := event.overlaps(interval.start, interval.end)
		switch interval.role {
		case shard.RolePrimary:
			rate := float64(interval.increase.BytesSent) / interval.getSeconds()
			primaryRates = append(primaryRates, rate)
			if isInWindow && interval.end.After(event.recovered) {
				peakRate = max(peakRate, rate)
			}
		case shard.RoleRelay, shard.RoleReader:
			if isInWindow && interval.hadLiveParent && interval.increase.StreamOpens > 0 {
				event.ReconnectCount++
			}
		}
	}
	if medianRate := computeMedian(primaryRates); medianRate > 0 {
		event.EgressRatio = peakRate / medianRate
	}
}
