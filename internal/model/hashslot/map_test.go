package hashslot

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSplitsGiveTheSameMapInAnyOrder(t *testing.T) {
	splits := map[int]Ranges{2: {{4096, 8191}}, 4: {{100, 100}, {200, 299}}, 5: {{5000, 5999}}, 6: {{5500, 5500}}}
	const expected = `[[[0,99],[101,199],[300,4095]],[[8192,16383]],[[4096,4999],[6000,8191]],null,[[100,100],[200,299]],[[5000,5499],[5501,5999]],[[5500,5500]]]`
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		assigned, merged := NewEvenMap(2), NewEvenMap(2)
		for _, child := range random.Perm(7) {
			assigned, merged = assigned.Assign(child, splits[child]), merged.Merge(NewEvenMap(2).Assign(child, splits[child]))
		}
		var decoded Map
		stored, _ := json.Marshal(assigned)
		if err := json.Unmarshal(stored, &decoded); err != nil {
			t.Fatal(err)
		}
		for _, m := range []*Map{assigned, merged, &decoded} {
			if encoded, _ := json.Marshal(m.ranges); string(encoded) != expected || !slices.Equal(m.ListShards(), []int{0, 1, 2, 4, 5, 6}) {
				t.Fatalf("map=%s shards=%v, expected %s", encoded, m.ListShards(), expected)
			}
		}
		if owners := decoded.ListOwners(5500); !slices.Equal(owners, []int{0, 2, 5, 6}) {
			t.Fatalf("owners=%v of slot=5500", owners)
		}
		if assigned.Assign(2, splits[2]) != assigned || assigned.Merge(NewEvenMap(2)) != assigned {
			t.Fatal("an earlier split has replaced the map")
		}
	}
}

func TestInvalidMapIsRefused(t *testing.T) {
	for encoded, expected := range map[string]string{
		`{}`: "initial_shard_count=0", `{"initial_shard_count":2,"splits":{"1":[[0,1]]}}`: "child=1",
		`{"initial_shard_count":1,"splits":{"1":[[0,16384]]}}`: "range=0-16384", `{"initial_shard_count":1,"splits":{"1":[[0]]}}`: "[first, last]",
	} {
		if err := json.Unmarshal([]byte(encoded), new(Map)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("map=%s: error=%v, expected %q", encoded, err, expected)
		}
	}
}

func TestRanges(t *testing.T) {
	ranges, err := ParseRanges("16383, 10-20,0,15-21")
	if err != nil || ranges.String() != "0,10-21,16383" || ranges.Count() != 14 || ranges.Subtract(Ranges{{11, 20}}).String() != "0,10,21,16383" {
		t.Errorf("ranges=%v error=%v", ranges, err)
	}
	for _, text := range []string{"", "5-4", "16384", "-1", "1-", "a", "1,,2"} {
		if ranges, err := ParseRanges(text); err == nil {
			t.Errorf("text=%q: ranges=%v, expected an error", text, ranges)
		}
	}
}
