package hashslot

import "testing"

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

func TestRangesAgreeWithFindShard(t *testing.T) {
	for _, shardCount := range []int{1, 2, 3, 7, 64, 255, Count} {
		slot := 0
		for shard := range shardCount {
			first, last := GetRange(shard, shardCount)
			if first != slot {
				t.Fatalf("shard_count=%d: shard=%d starts at slot=%d; expected %d", shardCount, shard, first, slot)
			}
			for ; slot <= last; slot++ {
				if actual := FindShard(slot, shardCount); actual != shard {
					t.Fatalf("FindShard(%d, %d) = %d; expected %d", slot, shardCount, actual, shard)
				}
			}
		}
		if slot != Count {
			t.Errorf("shard_count=%d: the shards own %d slots", shardCount, slot)
		}
	}
}
