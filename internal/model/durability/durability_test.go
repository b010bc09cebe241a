package durability

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// newConfiguration returns members such as "a1" in zone "a". The first is the
// primary, and zone "r" is in another region.
func newConfiguration(rule Rule, ids string) Configuration {
	configuration := Configuration{Primary: ids[:2], Rule: rule}
	for id := range strings.FieldsSeq(ids) {
		member := Member{ID: id, Zone: id[:1], Region: "home"}
		if member.Zone == "r" {
			member.Region = "remote"
		}
		configuration.AckSet = append(configuration.AckSet, member)
	}
	return configuration
}

func TestIsSatisfied(t *testing.T) {
	testCases := []struct {
		rule            Rule
		ackSet, holders string
		expected        bool
	}{
		{Majority, "a1 a2 b1 b2 c1", "a1 a2 b1", true},
		{Majority, "a1 a2 b1 b2 c1", "a1 b1", false},
		{Majority, "a1 a2 b1 b2 c1", "a2 b1 b2 c1", false},
		{Majority, "a1 a2 b1 b2", "a1 b1", false},
		{Majority, "a1 a2 b1", "a1 a2", false},
		{Majority, "a1 b1", "a1 b1", true},
		{Majority, "a1", "a1", false},
		{CrossZone, "a1 a2 b1 b2 c1", "a1 c1", true},
		{CrossZone, "a1 a2 b1 b2 c1", "a1 a2", false},
		{CrossZone, "a1 a2 b1 b2 c1", "b1 c1", false},
		{CrossRegion, "a1 b1 r1", "a1 r1", true},
		{CrossRegion, "a1 b1 r1", "a1 b1", false},
		{All, "a1 a2 b1", "a1 a2 b1", true},
		{All, "a1 a2 b1", "a1 b1", false},
		{All, "a1 a2", "a1 a2", false},
		{"unknown", "a1 b1", "a1 b1", false},
	}
	for _, testCase := range testCases {
		isHolder := func(member Member) bool { return strings.Contains(testCase.holders, member.ID) }
		if actual := newConfiguration(testCase.rule, testCase.ackSet).IsSatisfied(isHolder); actual != testCase.expected {
			t.Errorf("rule=%s ack_set=%q holders=%q is satisfied = %t; expected %t", testCase.rule, testCase.ackSet, testCase.holders, actual, testCase.expected)
		}
	}
}

func TestZonesOfDifferentRegionsDiffer(t *testing.T) {
	configuration := newConfiguration(CrossZone, "a1 a2")
	configuration.AckSet[1].Region = "remote"
	if !configuration.IsSatisfiable() {
		t.Errorf("configuration=%+v is not satisfiable; expected equal zone names in two regions to count as two zones", configuration)
	}
}

func TestParseRule(t *testing.T) {
	for name, isValid := range map[string]bool{"majority": true, "cross_zone": true, "cross_region": true, "all": true, "": false, "async": false} {
		if rule, err := ParseRule(name); (err == nil) != isValid || isValid && string(rule) != name {
			t.Errorf("ParseRule(%q) = %q, %v; expected is_valid=%t", name, rule, err, isValid)
		}
	}
}

// subset is a set of members of an ack set, with one bit for each index.
type subset uint

func (s subset) bind(configuration Configuration) func(Member) bool {
	return func(member Member) bool { return s>>slices.Index(configuration.AckSet, member)&1 == 1 }
}

// listConfigurations returns every rule with every placement of up to five members in three zones.
func listConfigurations() (configurations []Configuration) {
	for placements := []string{"a0", "r0"}; len(placements) > 0; placements = placements[1:] {
		ids := placements[0]
		for _, rule := range Rules {
			configurations = append(configurations, newConfiguration(rule, ids))
		}
		if count := len(strings.Fields(ids)); count < 5 {
			for _, zone := range "abr" {
				placements = append(placements, ids+" "+string(zone)+string(rune('0'+count)))
			}
		}
	}
	return configurations
}

func TestRevocationMatchesBruteForce(t *testing.T) {
	for _, configuration := range listConfigurations() {
		subsetCount := subset(1) << len(configuration.AckSet)
		var quorums []subset
		for holders := range subsetCount {
			if configuration.IsSatisfied(holders.bind(configuration)) {
				quorums = append(quorums, holders)
			}
		}
		for members := range subsetCount {
			// Revoked means that the fenced members intersect every set that can commit.
			expected := !slices.ContainsFunc(quorums, func(quorum subset) bool { return quorum&members == 0 })
			if configuration.IsRevoked(members.bind(configuration)) != expected {
				t.Fatalf("configuration=%+v fenced=%05b is revoked = %t; expected %t", configuration, members, !expected, expected)
			}
			hasQuorum := slices.ContainsFunc(quorums, func(quorum subset) bool { return quorum&members == quorum })
			if hasQuorum != slices.Contains(quorums, members) {
				t.Fatalf("configuration=%+v is not monotone at holders=%05b", configuration, members)
			}
		}
	}
}

func TestFindWatermarkMatchesLinearSearch(t *testing.T) {
	const maxProgress = 6
	configurations := rapid.SampledFrom(listConfigurations())
	rapid.Check(t, func(t *rapid.T) {
		configuration := configurations.Draw(t, "configuration")
		progress := rapid.SliceOfN(rapid.Uint64Max(maxProgress), 5, 5).Draw(t, "progress")
		getProgress := func(member Member) uint64 { return progress[slices.Index(configuration.AckSet, member)] }
		expected := uint64(maxProgress)
		for expected > 0 && !configuration.IsSatisfied(func(member Member) bool { return getProgress(member) >= expected }) {
			expected--
		}
		if actual := FindWatermark(configuration, getProgress); actual != expected {
			t.Fatalf("watermark=%d; expected %d", actual, expected)
		}
	})
}
