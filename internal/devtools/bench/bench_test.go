package bench

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/model/shard"
)

func TestPlanEventsFitsTheChurnRun(t *testing.T) {
	const duration = 600 * time.Second
	churn := Churn{SwitchoverCount: 10, FaultCount: 20, FaultKinds: FaultKinds}
	for seed := range uint64(100) {
		plan, err := planEvents(churn, duration, rand.New(rand.NewPCG(seed, 0)))
		if err != nil {
			t.Fatal(err)
		}
		counts := map[EventKind]int{}
		var previousEnd time.Duration
		for _, event := range plan {
			if event.offset < previousEnd+minEventSpacing {
				t.Fatalf("seed=%d: %s at offset=%s follows an event that ends at %s", seed, event.kind, event.offset, previousEnd)
			}
			previousEnd = event.offset + event.kind.getDuration()
			counts[event.kind]++
		}
		hasWrongCount := slices.ContainsFunc(FaultKinds, func(kind EventKind) bool { return counts[kind] != 4 })
		if previousEnd > duration || counts[EventSwitchover] != 10 || hasWrongCount {
			t.Fatalf("seed=%d: plan ends at %s with counts=%v", seed, previousEnd, counts)
		}
	}
	if _, err := planEvents(churn, time.Minute, rand.New(rand.NewPCG(1, 0))); err == nil {
		t.Error("planEvents fitted 30 events into one minute")
	}
}

func TestAttributeGaps(t *testing.T) {
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	planned := []Event{
		{Kind: EventKill, Time: at(10), end: at(18)},
		{Kind: EventZoneLoss, Time: at(30), end: at(38)},
		{Kind: EventSwitchover, Time: at(50), end: at(51)},
	}
	gaps := []load.Gap{
		{Start: at(2), DurationMs: 70},
		{Start: at(10), DurationMs: 900},
		{Start: at(11), DurationMs: 60, NewEpoch: 2},
		{Start: at(14), DurationMs: 400, NewEpoch: 3},
		{Start: at(30), DurationMs: 500, NewEpoch: 4},
		{Start: at(31), DurationMs: 600, NewEpoch: 2, Stream: 1},
		{Start: at(60), DurationMs: 300, NewEpoch: 5},
	}
	type summary struct {
		kind     EventKind
		shard    int
		gapMs    float64
		newEpoch uint64
	}
	expected := []summary{
		{EventKill, 0, 900, 2}, {EventUnplanned, 0, 400, 3}, {EventZoneLoss, 0, 500, 4},
		{EventZoneLoss, 1, 600, 2}, {EventSwitchover, 0, 0, 0}, {EventUnplanned, 0, 300, 5},
	}
	var actual []summary
	for _, event := range attributeGaps(planned, gaps) {
		actual = append(actual, summary{event.Kind, event.Shard, event.GapMs, event.NewEpoch})
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("attributeGaps = %v, expected %v", actual, expected)
	}
}

func TestMonitorCountsAcrossRestartsAndReportsOnlyUnnecessaryReconnects(t *testing.T) {
	m := &monitor{shards: []int{0}, observations: map[string]observation{}, failedAt: map[string]time.Time{}}
	newNode := func(id string, role shard.Role, parent string, pid int, counters nodeapi.Counters) adminapi.NodeStatus {
		return adminapi.NodeStatus{ID: id, Role: role, Parent: parent, PlannedParent: parent, PID: pid, Counters: counters}
	}
	observe := func(second int64, nodes ...adminapi.NodeStatus) {
		m.observe(time.Unix(second, 0), adminapi.Status{Shards: []adminapi.ShardStatus{{Nodes: nodes}}})
	}
	observe(100,
		newNode("voter", shard.RoleVoter, "", 1, nodeapi.Counters{CPUSeconds: 50, Snapshots: 3}),
		newNode("relay", shard.RoleRelay, "voter", 2, nodeapi.Counters{StreamOpens: 1}),
		newNode("reader", shard.RoleReader, "relay", 3, nodeapi.Counters{StreamOpens: 1}))
	observe(102,
		newNode("voter", shard.RoleVoter, "", 4, nodeapi.Counters{CPUSeconds: 1, Snapshots: 1}),
		newNode("relay", shard.RoleRelay, "voter", 2, nodeapi.Counters{StreamOpens: 2}),
		newNode("reader", shard.RoleReader, "relay", 3, nodeapi.Counters{StreamOpens: 2}))
	if resources := m.summarize(); resources.SnapshotCount != 1 || resources.Roles[2].CPUCores != 0.5 {
		t.Errorf("summarize = %+v, expected 1 snapshot and 0.5 cores for the voter", resources)
	}
	event := Event{Time: time.Unix(101, 0), recovered: time.Unix(101, 0)}
	if m.measurePostFailoverWindow(&event); event.ReconnectCount != 1 {
		t.Errorf("ReconnectCount = %d, expected only the reader's", event.ReconnectCount)
	}
}

func TestAttributeLatePeriodsGivesEachPeriodOneCause(t *testing.T) {
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	events := []Event{{Kind: EventKill, Time: at(10), end: at(18)}, {Kind: EventUnplanned, Time: at(60), recovered: at(61)}}
	var periods []load.LatePeriod
	for index, second := range []int{2, 10, 14, 20, 40, 60} {
		periods = append(periods, load.LatePeriod{Start: at(second), End: at(second + 1), Count: 1 << index, MaxMs: float64(second)})
	}
	expected := []LateCause{
		{"no fault, unplanned election", 1, 32, 60}, {"no fault", 2, 17, 40}, {"after kill", 1, 8, 20}, {"during kill", 1, 4, 14}, {"kill", 1, 2, 10},
	}
	if actual := attributeLatePeriods(events, periods); !slices.Equal(actual, expected) {
		t.Errorf("attributeLatePeriods = %v, expected %v", actual, expected)
	}
}

func TestCauseNamesTheVariantOfItsFault(t *testing.T) {
	start := time.Unix(10, 0)
	events := []Event{{Kind: EventCappedLink, Detail: "voter", Time: start, end: start.Add(grayDuration)}}
	const expected = "capped-link (voter)"
	if actual := findCause(events, load.LatePeriod{Start: start, End: start.Add(time.Second)}); actual != expected {
		t.Errorf("findCause = %q, expected %q", actual, expected)
	}
}
