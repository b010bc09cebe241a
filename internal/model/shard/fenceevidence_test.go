package shard

import (
	"testing"

	"example.com/cascade/internal/model/gtid"
)

func TestFenceEvidenceAppliesOnlyToUnchangedReplica(t *testing.T) {
	history, lost := gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 100}), gtid.GTID{Epoch: 1, Sequence: 101}
	evidence := NewFenceEvidence(Status{State: StateStreaming, History: history}, "fence")
	for name, testCase := range map[string]struct {
		status   Status
		expected bool
	}{
		"unchanged":      {Status{State: StateStarting, History: history}, true},
		"log extended":   {Status{State: StateStarting, History: history.Extend(lost)}, true},
		"log shortened":  {Status{State: StateStarting, History: gtid.Set{}.Extend(gtid.GTID{Epoch: 1, Sequence: 99})}, false},
		"log damaged":    {Status{State: StateStarting, History: history, Durable: DurableState{EndBeforeDamage: lost}}, false},
		"log torn":       {Status{State: StateStarting, History: history, Durable: DurableState{TornEnd: lost}}, false},
		"replica booted": {Status{State: StateConnecting, History: history}, false},
	} {
		if actual := evidence.AppliesTo(testCase.status); actual != testCase.expected {
			t.Errorf("%s: AppliesTo() = %t; expected %t", name, actual, testCase.expected)
		}
	}
}

func TestEvidenceOfSecondFenceBelongsToNoRecovery(t *testing.T) {
	first := NewFenceEvidence(Status{Primary: "v1"}, "first")
	second := NewFenceEvidence(Status{State: StateStarting, FenceEvidence: first}, "second")
	if first.StoreID != "first" || second.StoreID != "" || second.Before.Primary != "v1" {
		t.Errorf("first=%+v, second=%+v; expected store_id=first, and then none with the same status", first, second)
	}
}
