package backup

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestOtherShardsStopAtTheTimeOfTheFirstRestorableTransaction(t *testing.T) {
	f := newFixture(t, t.TempDir())
	last := f.Commit(1, 10)
	f.backUp()
	targets := []Target{{GTID: last.Position().GTID}, {}}
	if err := AlignTargets(t.Context(), f.repository, targets); err != nil || !targets[1].Time.Equal(last.Time()) {
		t.Fatalf("the other shard has target=%s, %v; expected time %s", targets[1], err, last.Time())
	}
}

func TestWindowBeforeGapEndsAtItsLastFrame(t *testing.T) {
	f := newFixture(t, t.TempDir())
	f.Commit(1, 10)
	f.runInterval()
	last := f.Commit(2, 10)
	f.runInterval()
	for epoch := range gtid.Epoch(100) {
		f.Commit(3+epoch, 1)
	}
	f.runInterval()
	generation := f.newArchiver().getState().generation
	generation.End.History = generation.End.History.Compact(32)
	require(t, f.repository.writeDocument(t.Context(), f.repository.formatGenerationName(1), generation.FormatVersion, generation))
	f.deleteObject(f.listObjects(logDirectory)[1].Name)
	catalog, err := f.repository.ReadCatalog(t.Context())
	require(t, err)
	window := catalog.ListWindows()[0]
	if window.LastGTID != last.Position().GTID || !window.LastTime.Equal(last.Time()) {
		t.Fatalf("the window has %s, expected it to end at gtid=%s time=%s", window, last.Position().GTID, last.Time())
	}
	f.requireRestore(Target{GTID: window.LastGTID}, window.LastGTID)
}

func TestDonorIsCurrentOnlyAsOfItsLastHeartbeat(t *testing.T) {
	const heartbeatAge = 800 * time.Millisecond
	status := newDonorStatus(shard.StateStreaming, 1, 0)
	status.Clock.Wall = time.Now().Add(time.Hour)
	status.CurrentAt = status.Clock.Wall.Add(-heartbeatAge)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) }))
	t.Cleanup(server.Close)
	access, err := network.New(network.Options{})
	require(t, err)
	known := adminapi.ShardStatus{Nodes: []adminapi.NodeStatus{{AdminAddress: server.Listener.Addr().String()}}}
	controllers := adminapi.NewClient(adminapi.Options{URLs: []string{server.URL}, HTTPClient: server.Client()})
	donors, err := NewNodes(known, access, controllers).ListDonors(t.Context())
	require(t, err)
	if age := time.Since(donors[0].CurrentAt); age < heartbeatAge || age > time.Minute {
		t.Fatalf("the donor's CurrentAt has age=%s, expected %s", age, heartbeatAge)
	}
}
