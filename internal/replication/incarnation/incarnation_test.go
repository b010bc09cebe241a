package incarnation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// syncedLog is a log whose frames are all synced.
type syncedLog struct{ history gtid.Set }

func (l *syncedLog) Last() gtid.Position          { return l.Checkpoint().Position() }
func (l *syncedLog) Synced() gtid.Sequence        { return l.history.Last().Sequence }
func (l *syncedLog) History() gtid.Set            { return l.history }
func (l *syncedLog) Checkpoint() gtid.Checkpoint  { return gtid.Checkpoint{History: l.history} }
func (l *syncedLog) GetVerifiedCommit() gtid.GTID { return gtid.GTID{} }
func (l *syncedLog) FindPosition(sequence gtid.Sequence) (gtid.Position, error) {
	return gtid.Position{GTID: l.history.Prefix(sequence).Last()}, nil
}

func newGTID(sequence gtid.Sequence) gtid.GTID { return gtid.GTID{Epoch: 5, Sequence: sequence} }

// restartVoter restarts voter "a", whose log ends at sequence 50, and lets "b" and the store answer it with watermark.
func restartVoter(editState func(*shard.DurableState), watermark shard.Mark) (*Tracker, *syncedLog, View) {
	log, origin := &syncedLog{gtid.Set{}.Extend(newGTID(50))}, shard.Origin{Epoch: 1, StoreID: "store"}
	tracker := New(Options{ID: "a", Log: log, Random: rand.New(rand.NewPCG(1, 1))})
	view := View{Self: shard.Peer{ID: "a"}, Peers: []shard.Peer{{ID: "a"}, {ID: "b"}}}
	view.State = shard.DurableState{Incarnation: "old", PromisedEpoch: 5, StoreID: "store", Election: &shard.ElectionState{Origin: origin}}
	editState(&view.State)
	view.State = tracker.AdvanceBoot(view).State
	view.State = tracker.AdvanceInheritance(view, true).State
	view.State = tracker.HandleStoredWatermarks(view, shard.BootView{Record: shard.Record{StoreID: "store", Origin: &origin}}).State
	actions, _ := tracker.HandleReport(view, "b", Report{Incarnation: view.State.Incarnation, Watermarks: shard.Marks{watermark}})
	view.State = actions.State
	view.State = tracker.AdvanceInheritance(view, true).State
	return tracker, log, view
}

func TestRestartedVoterInheritsOnlyWhatItsDiskCovers(t *testing.T) {
	testCases := []struct {
		name                 string
		editState            func(*shard.DurableState)
		acknowledgedSequence gtid.Sequence
		expectedInherited    []string
		expectedMinEnd       gtid.GTID
	}{
		{"intact", func(*shard.DurableState) {}, 50, []string{"old"}, gtid.GTID{}},
		{"rolled back", func(*shard.DurableState) {}, 51, nil, gtid.GTID{}},
		{"copied", func(s *shard.DurableState) { s.Incarnation = "" }, 50, nil, gtid.GTID{}},
		{"damaged", func(s *shard.DurableState) { s.EndBeforeDamage = newGTID(60) }, 60, []string{"old"}, newGTID(60)},
		{"damaged and rolled back", func(s *shard.DurableState) { s.EndBeforeDamage = newGTID(60) }, 61, nil, gtid.GTID{}},
		{"rolled back and refilled", func(s *shard.DurableState) { s.EndBeforeRefill = new(newGTID(40)) }, 41, nil, gtid.GTID{}},
		{"rolled back into a sync", func(s *shard.DurableState) { s.UnsealedFrom = 41 }, 41, nil, gtid.GTID{}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			tracker, _, view := restartVoter(testCase.editState, newMark("old", 5, testCase.acknowledgedSequence))
			if inherited, end := tracker.ListInherited(), tracker.GetMinElectedEnd(view); !slices.Equal(inherited, testCase.expectedInherited) || end != testCase.expectedMinEnd {
				t.Errorf("inherited=%v min_elected_end=%s, expected %v and %s", inherited, end, testCase.expectedInherited, testCase.expectedMinEnd)
			}
		})
	}
}

func TestLimitOfDamagedLogEndsAtItsFormerEnd(t *testing.T) {
	tracker, log, view := restartVoter(func(s *shard.DurableState) { s.EndBeforeDamage = newGTID(60) }, newMark("old", 5, 50))
	for _, sequence := range []gtid.Sequence{59, 60} {
		log.history = log.history.Extend(newGTID(sequence))
		view.State = tracker.Advance(view).State
		if actual, expected := MayLackAcknowledgedFrames(view.State), sequence < 60; actual != expected {
			t.Errorf("MayLackAcknowledgedFrames = %t with last_sequence=%d, expected %t", actual, sequence, expected)
		}
	}
}
