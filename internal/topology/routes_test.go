package topology

import "testing"

func TestSlot(t *testing.T) {
	// 12739 is the CRC-16/XMODEM check value.
	if slot := Slot([]byte("123456789")); slot != 12739 {
		t.Errorf("Slot(123456789) = %d; expected 12739", slot)
	}
	for key, hashedPart := range map[string]string{"{a}.b": "a", "x{a}{b}": "a", "x{{a}}": "{a"} {
		if actual, expected := Slot([]byte(key)), Slot([]byte(hashedPart)); actual != expected {
			t.Errorf("Slot(%q) = %d; expected %d, the slot of %q", key, actual, expected, hashedPart)
		}
	}
	if Slot([]byte("x{}{a}")) == Slot([]byte("a")) {
		t.Error("an empty first tag must make the whole key count")
	}
}

func TestSlotRangesAgreeWithFindShard(t *testing.T) {
	for _, shardCount := range []int{1, 2, 3, 7, 64, 255, SlotCount} {
		slot := 0
		for shard, route := range NewRoutes(shardCount).Shards {
			if route.FirstSlot != slot {
				t.Fatalf("shard_count=%d: shard=%d starts at slot=%d; expected %d", shardCount, shard, route.FirstSlot, slot)
			}
			for ; slot <= route.LastSlot; slot++ {
				if actual := FindShard(slot, shardCount); actual != shard {
					t.Fatalf("FindShard(%d, %d) = %d; expected %d", slot, shardCount, actual, shard)
				}
			}
		}
		if slot != SlotCount {
			t.Errorf("shard_count=%d: the shards own %d slots", shardCount, slot)
		}
	}
}
