package protocol

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// A reader waits only for the nodes that it asks after it has learned that its next frame is purged.
func TestOnlyFirstReaderFetchesSnapshotAfterRelayFailsEarly(t *testing.T) {
	listFetchingReaders := func(relayFailsAt time.Duration) (ids []string) {
		readers := []*upstreamScript{newUpstreamScript(t, "reader1", "relay1"), newUpstreamScript(t, "reader2", "relay1"), newUpstreamScript(t, "reader3", "relay1")}
		for range 3 * time.Minute / reconnectInterval {
			for _, s := range readers {
				if s.needsSnapshot {
					continue
				}
				for _, id := range slices.Sorted(maps.Keys(s.parents)) {
					reason := RefusalBehind
					switch parent := s.parents[id]; {
					case parent == "relay1" && s.now < relayFailsAt, slices.Contains(ids, parent):
						reason = RefusalRebuilding
					case parent == "relay1":
						continue
					case !strings.HasPrefix(parent, "reader"):
						reason = RefusalPurged
					}
					s.upstream.handleRefusal(s.now, s.upstream.findStream(id), reason)
				}
				if s.wait(reconnectInterval); s.needsSnapshot {
					ids = append(ids, s.tree.self.ID)
				}
			}
		}
		return ids
	}
	if ids := listFetchingReaders(time.Minute); len(ids) != 1 {
		t.Fatalf("readers=%v fetch a snapshot after a late failure of the relay", ids)
	}
	ids := listFetchingReaders(0)
	knownissuetest.ExpectFailure(t, len(ids) > 1, "readers=%v fetch a snapshot from another region, expected one", ids)
}
