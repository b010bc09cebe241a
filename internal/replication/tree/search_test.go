package tree

import (
	"maps"
	"slices"
	"testing"
)

var otherThanRelay1 = []string{"reader2", "reader3", "relay2", "relay3", "voter1", "voter2"}

// startPurgedFrameSearch returns a reader that has asked all nodes, of which only relay1 has answered.
func startPurgedFrameSearch(t *testing.T) *upstreamScript {
	s := newUpstreamScript(t, "reader1", "relay1")
	s.refuse(RefusalPurged, "relay1", "relay1")
	s.expectStreams(otherThanRelay1...)
	return s
}

func TestChangeOfPlanDoesNotConfirmPurge(t *testing.T) {
	for name, interrupt := range map[string]func(*upstreamScript){
		"new planned parent": func(s *upstreamScript) { s.view.Planned = Source{Parent: "reader2"} },
		"new leader":         func(s *upstreamScript) { s.upstream.ReturnToPlan() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startPurgedFrameSearch(t)
			interrupt(s)
			s.wait(0)
			s.expectStreams(otherThanRelay1...)
			s.deliver("voter2", true)
			if s.needsSnapshot || s.upstream.current.Parent != "voter2" {
				t.Errorf("needs_snapshot=%t with streams=%v, expected a stream from voter2", s.needsSnapshot, s.parents)
			}
		})
	}
}

// Writes may be waiting for a voter, and the blocked primaries then follow each other.
func TestElectionsDoNotPostponeSnapshot(t *testing.T) {
	s := newUpstreamScript(t, "voter2", "voter1")
	s.refuse(RefusalPurged, "voter1", "voter1")
	for range 4 {
		s.view.Planned = Source{Parent: "voter1", Mode: ModeTail, Epoch: s.view.Planned.Epoch + 1}
		s.upstream.ReturnToPlan()
		s.wait(ParentTimeout / 4)
	}
	if !s.needsSnapshot {
		t.Errorf("streams=%v after one timeout, expected a snapshot", s.parents)
	}
}

// The partition of a reader ends after any number of its requests have timed out.
func TestSilenceBeforePurgedAnswerDoesNotConfirmPurge(t *testing.T) {
	for timeoutCount := range 20 {
		s := newUpstreamScript(t, "reader1", "relay1")
		for range timeoutCount {
			s.wait(ParentTimeout)
		}
		for len(s.parents) == 0 {
			s.wait(reconnectInterval)
		}
		first := slices.Collect(maps.Values(s.parents))[0]
		s.refuse(RefusalPurged, first)
		for _, peer := range s.view.Peers {
			if peer.ID != "reader1" && peer.ID != first && !slices.Contains(slices.Collect(maps.Values(s.parents)), peer.ID) {
				t.Fatalf("after timeout_count=%d and the answer of node=%s, streams=%v lack node=%s", timeoutCount, first, s.parents, peer.ID)
			}
		}
	}
}
