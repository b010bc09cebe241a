package tree

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
)

// parentScript records the calls of a Downstreams to its Transport. Its log is empty.
type parentScript struct {
	Transport
	Log
	calls []string
}

func (s *parentScript) SendRefusal(_ DownstreamID, refusal Refusal) {
	s.calls = append(s.calls, fmt.Sprintf("%s, is_confirmed=%t", refusal.Reason, refusal.IsConfirmed))
}

func (s *parentScript) StartDownstream(DownstreamID, Mode, gtid.Position, bool) {
	s.calls = append(s.calls, "start")
}

func (*parentScript) CloseDownstream(DownstreamID) {}
func (*parentScript) History() gtid.Set            { return gtid.Set{} }
func (*parentScript) Last() gtid.Position          { return gtid.Position{} }
func (*parentScript) Base() gtid.Sequence          { return 0 }

func (s *parentScript) expectCalls(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(s.calls, expected) {
		t.Fatalf("calls=%q, expected %q", s.calls, expected)
	}
	s.calls = nil
}

func TestNodeWithoutRoomForSnapshotKeepsNoChildWaiting(t *testing.T) {
	for isBlocked, expected := range map[bool]RefusalReason{false: RefusalRebuilding, true: RefusalUnavailable} {
		script := new(parentScript)
		downstreams := NewDownstreams(Options{Transport: script, IsRebuildBlocked: func() bool { return isBlocked }, MayFeed: func(Subscription) bool { return true }})
		downstreams.Add(1, Subscription{Mode: ModeCommitted}, 0)
		downstreams.Review(0, &DownstreamView{NeedsSnapshot: true})
		script.expectCalls(t, string(expected)+", is_confirmed=false")
	}
}

func TestLeaderStartsVoterAfterReviewAndConfirmsItsConflict(t *testing.T) {
	script, voter := new(parentScript), durability.Member{ID: "voter2"}
	downstreams := NewDownstreams(Options{Transport: script, Log: script, MayFeed: func(Subscription) bool { return true }})
	leadership := &Leadership{IsEpochCommitted: true, Round: 7, ConfirmedRound: 7, IsRecentFollower: func(string) bool { return true }}
	view := &DownstreamView{IsActive: true, PromisedEpoch: 3, Leadership: leadership}

	downstreams.Add(1, Subscription{Child: voter, Mode: ModeTail, Epoch: 3}, 3)
	if admissions := downstreams.Review(0, view); !slices.Equal(admissions.Voters, []durability.Member{voter}) {
		t.Fatalf("admissions=%+v, expected voter=%s", admissions, voter.ID)
	}
	script.expectCalls(t)
	downstreams.StartAdmitted()
	script.expectCalls(t, "start")

	downstreams.HandleFailure(1, RefusalConflict)
	if admissions := downstreams.Review(0, view); admissions.RoundCount != 1 || downstreams.HasVoterStream(voter) {
		t.Fatalf("admissions=%+v, expected one round and no stream of voter=%s", admissions, voter.ID)
	}
	script.expectCalls(t)
	leadership.Round, leadership.ConfirmedRound = 8, 8
	downstreams.Review(0, view)
	script.expectCalls(t, string(RefusalConflict)+", is_confirmed=true")
}
