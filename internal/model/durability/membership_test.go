package durability

import (
	"reflect"
	"strings"
	"testing"
)

// newLetterConfiguration has one member for each letter of ids, the primary
// first. Members a and b are in zone 1, c and d in zone 2, and e in zone 3.
func newLetterConfiguration(rule Rule, ids string) Configuration {
	configuration := Configuration{Primary: ids[:1], Rule: rule, IsPrimaryOptional: rule == Majority}
	for _, id := range "abcde" {
		if strings.ContainsRune(ids, id) {
			configuration.AckSet = append(configuration.AckSet, Member{ID: string(id), Incarnation: "1", Zone: string('1' + (id-'a')/2)})
		}
	}
	return configuration
}

func selectLetters(ids string) func(Member) bool {
	return func(member Member) bool { return strings.Contains(ids, member.ID) }
}

func TestListElectors(t *testing.T) {
	for ackSet, expected := range map[string]string{"abcde": "abcde", "abce": "bce", "eabc": "bce", "cabd": "abd", "ac": "c"} {
		if actual := strings.Join(ListIDs(newLetterConfiguration(Majority, ackSet).ListElectors()), ""); actual != expected {
			t.Errorf("ack_set=%s has electors=%s, expected %s", ackSet, actual, expected)
		}
	}
}

func TestMembershipQuorums(t *testing.T) {
	newStable := func(rule Rule, ids string) Membership { return Membership{Current: newLetterConfiguration(rule, ids)} }
	shrinking := newStable(All, "abcde").Change(2, newLetterConfiguration(All, "ac"))
	newEpoch := newStable(CrossZone, "abcde").Change(2, newLetterConfiguration(CrossZone, "abcde"))
	overlapping := newStable(Majority, "ace").Change(2, newLetterConfiguration(Majority, "abd")).Change(2, newLetterConfiguration(Majority, "ad"))
	testCases := []struct {
		name                      string
		membership                Membership
		present                   string
		expectsCommit, expectsWin bool
	}{
		{"majority without the primary", newStable(Majority, "abcde"), "cde", true, true},
		{"minority", newStable(Majority, "abcde"), "ae", false, false},
		{"half with an elector quorum", newStable(Majority, "abce"), "ce", false, true},
		{"the other half", newStable(Majority, "abce"), "ab", false, false},
		{"revocation without a quorum", newStable(CrossZone, "abcde"), "ac", true, false},
		{"quorum without revocation", newStable(CrossZone, "abcde"), "bcd", false, false},
		{"new rule alone", shrinking, "ac", false, false},
		{"new rule and previous quorum", shrinking, "abc", true, true},
		{"finalized", shrinking.Finalize(), "ac", true, true},
		{"unchanged ack set in a new epoch", newEpoch, "ac", false, false},
		{"without the oldest of two previous quorums", overlapping, "abd", false, false},
		{"with both previous quorums", overlapping, "acd", true, true},
	}
	for _, testCase := range testCases {
		isPresent := selectLetters(testCase.present)
		commits, wins := testCase.membership.IsSatisfied(isPresent), testCase.membership.IsWonBy(isPresent)
		if commits != testCase.expectsCommit || wins != testCase.expectsWin {
			t.Errorf("%s: commits=%t wins=%t, expected %t and %t", testCase.name, commits, wins, testCase.expectsCommit, testCase.expectsWin)
		}
	}
	progress := map[string]uint64{"a": 9, "b": 4, "c": 7, "d": 5}
	if actual := FindJointWatermark(shrinking, func(member Member) uint64 { return progress[member.ID] }); actual != 5 {
		t.Errorf("FindJointWatermark(%v) = %d, expected 5", progress, actual)
	}
}

func FuzzParseMembership(f *testing.F) {
	original := Membership{Current: newLetterConfiguration(All, "abcde")}.Change(7, newLetterConfiguration(Majority, "cae"))
	if parsed, err := ParseMembership(string(original.Encode("shard"))); err != nil || !reflect.DeepEqual(parsed, original) {
		f.Fatalf("ParseMembership = %+v, %v; expected %+v", parsed, err, original)
	}
	f.Add(string(original.Encode("shard")))
	f.Add(`{"members":[],"sets":[[0]]}`)
	f.Fuzz(func(t *testing.T, payload string) {
		parsed, err := ParseMembership(payload)
		if err != nil {
			return
		}
		if again, err := ParseMembership(string(parsed.Encode(""))); err != nil || !reflect.DeepEqual(again, parsed) {
			t.Errorf("membership=%+v reads back as %+v, %v", parsed, again, err)
		}
	})
}
