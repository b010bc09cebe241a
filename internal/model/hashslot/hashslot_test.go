package hashslot

import (
	"slices"
	"testing"
)

func TestCompute(t *testing.T) {
	// 12739 is the CRC-16/XMODEM check value.
	if slot := Compute([]byte("123456789")); slot != 12739 {
		t.Errorf("Compute(123456789) = %d; expected 12739", slot)
	}
	for key, hashedPart := range map[string]string{"{a}.b": "a", "x{a}{b}": "a", "x{{a}}": "{a"} {
		if actual, expected := Compute([]byte(key)), Compute([]byte(hashedPart)); actual != expected {
			t.Errorf("Compute(%q) = %d; expected %d, the slot of %q", key, actual, expected, hashedPart)
		}
	}
	if Compute([]byte("x{}{a}")) == Compute([]byte("a")) {
		t.Error("an empty first tag must make the whole key count")
	}
}

// Stored clusters rely on these boundaries.
func TestEvenMapGivesEachShardOneRange(t *testing.T) {
	for _, shardCount := range []int{1, 2, 3, 7, 64, 255, Count} {
		slots := NewEvenMap(shardCount)
		for shard := range shardCount {
			expected := Range{shard * Count / shardCount, (shard+1)*Count/shardCount - 1}
			if actual := slots.ListRanges(shard); !slices.Equal(actual, []Range{expected}) {
				t.Fatalf("shard_count=%d: shard=%d has ranges=%v; expected %v", shardCount, shard, actual, expected)
			}
			for slot := expected.First; slot <= expected.Last; slot++ {
				if actual := slots.GetOwner(slot); actual != shard {
					t.Fatalf("shard_count=%d: slot=%d has owner=%d; expected %d", shardCount, slot, actual, shard)
				}
			}
		}
	}
}

func TestMapListsSeveralRangesOfOneShard(t *testing.T) {
	slots := NewEvenMap(1).Assign(1, Ranges{{6000, 11999}})
	if actual, expected := slots.ListRanges(0), []Range{{0, 5999}, {12000, Count - 1}}; !slices.Equal(actual, expected) {
		t.Errorf("ranges=%v; expected %v", actual, expected)
	}
}
