package ackset

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/model/durability"
)

// parseView returns the view of primary a1. Each field of voters is an ID, whose letter is the zone, and optional
// flags after a colon: n for a non-member, d for drained, and r, s or f for the states other than StateWorking.
func parseView(rule durability.Rule, isNewEpoch bool, voters string) View {
	view := View{Requirements: Requirements{Rule: rule, MinSize: 2}, Primary: durability.Member{ID: "a1", Zone: "a"}, IsNewEpoch: isNewEpoch}
	for field := range strings.FieldsSeq(voters) {
		id, flags, _ := strings.Cut(field, ":")
		voter := Voter{Member: durability.Member{ID: id, Zone: id[:1]}, IsMember: !strings.Contains(flags, "n"), IsDrained: strings.Contains(flags, "d")}
		if index := strings.IndexAny(flags, "rsf"); index >= 0 {
			voter.State = State(1 + strings.IndexByte("rsf", flags[index]))
		}
		view.Voters = append(view.Voters, voter)
	}
	return view
}

func TestChoose(t *testing.T) {
	const majority, crossZone, all = durability.Majority, durability.CrossZone, durability.All
	for _, testCase := range []struct {
		name             string
		rule             durability.Rule
		isNewEpoch       bool
		voters, expected string
	}{
		{"spare voter is added", majority, false, "a2 b1 b2 c1:n", "a1 a2 b1 b2 c1"},
		{"silent members stay", majority, false, "a2:s b1:s b2:s c1:s", "a1 a2 b1 b2 c1"},
		{"failed members leave", majority, false, "a2:f b1 b2:f c1", "a1 b1 c1"},
		{"removed voter stays out", majority, false, "a2:nf b1 b2 c1", "a1 b1 b2 c1"},
		{"failed member breaks the tie of two zones", majority, false, "a2 b1 b2 c1:f", "a1 a2 b1 b2 c1"},
		{"failed member breaks the tie of two members", majority, false, "b1 b2:f c1:f", "a1 b1 b2"},
		{"drained member breaks no tie", majority, false, "a2 b1 b2 c1:df", "a1 a2 b1 b2"},
		{"tie-breaker blocks no commit", all, false, "b1 c1:f", "a1 b1"},
		{"drain leaves three", majority, false, "a2:d b1 b2:d c1", "a1 b1 c1"},
		{"drained members stay if the rule needs them", majority, false, "a2:d b1:d b2:d c1:d", "a1 a2 b1 b2 c1"},
		{"substitute restores the removed voter", majority, false, "a2 b1:nf b2:f c1:nd", "a1 a2 b1 b2 c1"},
		{"restored voters leave a working quorum", majority, false, "a2:nf b1:nf b2:f c1:nd", "a1 b2 c1"},
		{"substitutes leave the others a quorum", majority, false, "a2:nd b1:f b2:nd c1:nd", "a1 b1 c1"},
		{"one substitute under all", all, false, "a2 b1:f b2:nd c1:nd", "a1 a2 c1"},
		{"no viable set", majority, false, "a2 b1:nf c1:df", ""},
		{"lost primary stays", majority, true, "a2:f b1 b2:s c1", "a1 a2 b1 b2 c1"},
		{"lost primary leaves if that lets the votes commit", majority, true, "a2:f b1 c1:s", "a1 b1 c1"},
		{"lost primary leaves under all", all, true, "a2:f b1 b2:s c1", "a1 b1 b2 c1"},
		{"lost primary outvotes a substitute", crossZone, true, "a2:nd b1:f c1:nd", "a1 b1 c1"},
		{"lost primary outvotes a rebuilding member", all, true, "b1:f c1:r", "a1 b1 c1"},
		{"lagging voter is not added", majority, true, "b1:nf", "a1"},
		{"lost primary does not become the only elector", majority, true, "b1:f c1:nf", "a1"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			configuration, found := Choose(parseView(testCase.rule, testCase.isNewEpoch, testCase.voters))
			if actual := strings.Join(durability.ListIDs(configuration.AckSet), " "); actual != testCase.expected || found != (actual != "") {
				t.Errorf("ack_set=%q found=%t, expected %q", actual, found, testCase.expected)
			}
		})
	}
}

// It covers every view of five voters in three zones.
func TestChoiceIsStableAndAwaitsNoAddedVoter(t *testing.T) {
	flags := []string{"", "s", "f", "n", "nf", "d", "df", "nd"}
	for _, rule := range []durability.Rule{durability.Majority, durability.CrossZone, durability.All} {
		for index := range 2 << 12 {
			voters := fmt.Sprintf("a2:%s b1:%s b2:%s c1:%s", flags[index&7], flags[index>>3&7], flags[index>>6&7], flags[index>>9&7])
			view := parseView(rule, index>>12 == 1, voters)
			chosen, found := Choose(view)
			if view.IsNewEpoch && !found || !view.IsNewEpoch && found && !view.IsViable(chosen) {
				t.Fatalf("rule=%s voters=%q is_new_epoch=%t: ack_set=%v found=%t", rule, voters, view.IsNewEpoch, chosen.AckSet, found)
			}
			working := view.buildConfiguration(view.Voters, isWorking).AckSet
			isPresent := func(member durability.Member) bool { return slices.Contains(working, member) }
			for index, voter := range view.Voters {
				isChosen := slices.Contains(chosen.AckSet, voter.Member)
				if isChosen && isRestored(voter) && (!chosen.IsSatisfied(isPresent) || !chosen.ListElectors().HasQuorum(isPresent)) {
					t.Fatalf("rule=%s voters=%q: ack_set=%v waits for voter=%s", rule, voters, chosen.AckSet, voter.Member.ID)
				}
				view.Voters[index].IsMember = isChosen
			}
			if next, _ := Choose(view); found && !view.IsNewEpoch && !next.Equal(chosen) {
				t.Fatalf("rule=%s voters=%q: ack_set=%v changes again to %v", rule, voters, chosen.AckSet, next.AckSet)
			}
		}
	}
}

func TestSearchIsBounded(t *testing.T) {
	var voters strings.Builder
	for index := range 40 {
		fmt.Fprintf(&voters, "b%d:f ", index)
	}
	view := parseView(durability.Majority, false, voters.String()+"c1")
	if configuration, _ := Choose(view); len(listCandidates(view)) != maxCandidateCount || len(configuration.AckSet) != 3 {
		t.Errorf("ack_set=%v, expected the working voters and a tie-breaker", durability.ListIDs(configuration.AckSet))
	}
}
