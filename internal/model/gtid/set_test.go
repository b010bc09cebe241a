package gtid

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestParseSet(t *testing.T) {
	testCases := []struct {
		name, text    string
		expectedLast  GTID
		expectedError error
	}{
		{"empty", "", GTID{}, nil},
		{"one transaction", "3:1-1", GTID{3, 1}, nil},
		{"skipped epochs", "1:1-900,4:901-2400", GTID{4, 2400}, nil},
		{"largest sequence", "1:1-9223372036854775807", GTID{1, 1<<63 - 1}, nil},
		{"sequence too large", "1:1-9223372036854775808", GTID{}, ErrSyntax},
		{"epoch zero", "0:1-5", GTID{}, ErrSyntax},
		{"late start", "1:2-5", GTID{}, ErrSyntax},
		{"gap", "1:1-5,2:7-9", GTID{}, ErrSyntax},
		{"overlap", "1:1-5,2:5-9", GTID{}, ErrSyntax},
		{"repeated epoch", "1:1-5,1:6-9", GTID{}, ErrSyntax},
		{"descending epochs", "2:1-5,1:6-9", GTID{}, ErrSyntax},
		{"empty interval", "1:1-5,2:6-5", GTID{}, ErrSyntax},
		{"missing end", "1:1", GTID{}, ErrSyntax},
		{"trailing comma", "1:1-5,", GTID{}, ErrSyntax},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			set, err := ParseSet(testCase.text)
			if set.Last() != testCase.expectedLast || !errors.Is(err, testCase.expectedError) || err == nil && set.String() != testCase.text {
				t.Errorf("ParseSet(%q) = %q, %v; expected last=%s, %v", testCase.text, set, err, testCase.expectedLast, testCase.expectedError)
			}
		})
	}
}

func TestExtendPanicsUnlessGTIDFollows(t *testing.T) {
	for _, id := range []GTID{{2, 5}, {2, 4}, {1, 6}, {3, 5}} {
		t.Run(id.String(), func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Errorf("extending 2:1-5 with gtid=%s did not panic", id)
				}
			}()
			Set{}.Extend(GTID{2, 5}).Extend(id)
		})
	}
}

// modeledSet pairs a Set with its naive model: the epoch of each sequence, from 1.
type modeledSet struct {
	Set
	epochs []Epoch
}

func (m modeledSet) drawExtension(t *rapid.T) modeledSet {
	for range rapid.IntRange(0, 5).Draw(t, "frame_count") {
		epoch := max(m.Last().Epoch+Epoch(rapid.IntRange(0, 2).Draw(t, "epoch_step")), 1)
		m.epochs = slices.Concat(m.epochs, slices.Repeat([]Epoch{epoch}, rapid.IntRange(1, 3).Draw(t, "count")))
		m.Set = m.Extend(GTID{epoch, Sequence(len(m.epochs))})
	}
	return m
}

func (m modeledSet) requireMatch(t *rapid.T) {
	for index, expected := range slices.Concat([]Epoch{0}, m.epochs, []Epoch{0}) {
		sequence := Sequence(index)
		if m.EpochAt(sequence) != expected || m.Contains(GTID{expected, sequence}) != (index <= len(m.epochs)) || m.Contains(GTID{expected + 1, sequence}) {
			t.Fatalf("gtid_set=%s differs from epochs=%v at sequence=%d", m.Set, m.epochs, sequence)
		}
	}
	var decoded Set
	encoded, err := json.Marshal(m.Set)
	if err = errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil || !decoded.Equal(m.Set) {
		t.Fatalf("gtid_set=%s decodes as %s, %v", m.Set, decoded, err)
	}
}

func TestSetMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// A branch from a prefix of a log is what a failover makes. It must
		// leave the original unchanged, although the two share memory.
		original := modeledSet{}.drawExtension(t).drawExtension(t)
		prefixSize := rapid.IntRange(0, len(original.epochs)+1).Draw(t, "prefix_size")
		prefix := modeledSet{original.Prefix(Sequence(prefixSize)), original.epochs[:min(prefixSize, len(original.epochs))]}
		branch := prefix.drawExtension(t)
		for _, set := range []modeledSet{original, prefix, branch} {
			set.requireMatch(t)
		}

		var common Sequence
		for int(common) < min(len(original.epochs), len(branch.epochs)) && original.epochs[common] == branch.epochs[common] {
			common++
		}
		if original.CommonPrefix(branch.Set) != common || branch.CommonPrefix(original.Set) != common {
			t.Fatalf("common prefix of %s and %s = %d; expected %d", original.Set, branch.Set, original.CommonPrefix(branch.Set), common)
		}
		if expected := slices.Equal(original.epochs, branch.epochs); original.Equal(branch.Set) != expected {
			t.Fatalf("%s equals %s = %t; expected %t", original.Set, branch.Set, !expected, expected)
		}
	})
}

func FuzzParseSet(f *testing.F) {
	for _, text := range []string{"", "1:1-900,4:901-2400", "1:1-5,2:7-9", "1:1-9223372036854775807,2:9223372036854775808-1", ",:-"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		set, err := ParseSet(text)
		if err != nil {
			requireShortSyntaxError(t, err)
			return
		}
		if !set.Contains(set.Last()) || set.CommonPrefix(set) != set.Last().Sequence {
			t.Errorf("gtid_set=%s is inconsistent with its last gtid=%s", set, set.Last())
		}
		if reparsed, err := ParseSet(set.String()); err != nil || !reparsed.Equal(set) {
			t.Errorf("ParseSet(%q) = %s, %v; expected the same set", set, reparsed, err)
		}
	})
}

func TestMayReach(t *testing.T) {
	const origin = 5_000_000_000
	history := Set{}.Extend(GTID{origin, 100})
	for id, expected := range map[GTID]bool{
		{origin, 100}: false, {origin, 101}: true, {origin + 64, 101}: true, {origin + 64, 100}: false,
		{origin / 2, 101}: false, {2 * origin, 101}: false, {Epoch(origin).NextGeneration() + 2*origin, 101}: true,
	} {
		if actual := history.MayReach(id); actual != expected || !(Set{}).MayReach(id) {
			t.Errorf("MayReach(%s) = %t, expected %t, and true for the empty set", id, actual, expected)
		}
	}
	if history.HasRecoveryAfter(0) || history.HasRecoveryAfter(origin-64) {
		t.Errorf("the first epoch of history=%s counts as a recovery", history)
	}
}
