package controller

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestElectionsNeverDisplaceOperatorsEvents(t *testing.T) {
	cluster := storetest.NewCluster(t, 1)
	storetest.StartMember(t, cluster, 0)
	audit := &auditLog{store: storetest.Connect(t, cluster, nil)}
	storetest.WaitForQuorum(t, audit.store)
	for epoch := range gtid.Epoch(50) {
		event := adminapi.Event{Time: time.Unix(int64(epoch), 0), Kind: string(shard.EventFailover), Epoch: epoch}
		if epoch == 1 || epoch == 48 {
			event.Kind, event.OperationID = string(adminapi.KindSwitchover), "request"
		}
		audit.enqueue(event)
	}
	if err := audit.flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := audit.truncate(t.Context(), 3); err != nil {
		t.Fatal(err)
	}
	for limit, expected := range map[int][]gtid.Epoch{100: {1, 46, 47, 48, 49}, 3: {47, 48, 49}} {
		events, err := audit.list(t.Context(), adminapi.EventFilter{Limit: limit})
		if err != nil || !slices.EqualFunc(events, expected, func(event adminapi.Event, epoch gtid.Epoch) bool { return event.Epoch == epoch }) {
			t.Errorf("limit=%d gave events=%+v with error %v, expected epochs=%v", limit, events, err, expected)
		}
	}
}

func TestFirstPrimaryIsRecognizedBeforeItsStatusShowsAFrame(t *testing.T) {
	for _, test := range []struct {
		history, previousPrimary, expectedKind string
	}{
		{"", "", adminapi.EventFirstPrimary},
		{"", "b", string(shard.EventFailover)},
		{"700:1-5", "", adminapi.EventFirstPrimary},
		{"600:1-5", "", string(shard.EventFailover)},
	} {
		history, err := gtid.ParseSet(test.history)
		if err != nil {
			t.Fatal(err)
		}
		var health planner.Health
		health.Status.History = history
		view := planner.Shard{Health: map[string]planner.Health{"a": health}}
		event := shard.Event{Kind: shard.EventFailover, Epoch: 700, PreviousPrimary: test.previousPrimary}
		if kind := convertNodeEvent(view, topology.NodeSpec{ID: "a"}, event).Kind; kind != test.expectedKind {
			t.Errorf("kind=%s for %+v", kind, test)
		}
	}
}
