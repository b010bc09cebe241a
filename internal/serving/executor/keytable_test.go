package executor

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"example.com/cascade/internal/serving/command"
)

func TestKeyTableShowsNewestWritesOfReservedAndOtherKeys(t *testing.T) {
	const reservedPrefix = "\xff\x00cascadep0123456789abcdef"
	if !command.IsReservedKey([]byte(reservedPrefix + "page0")) {
		t.Fatalf("prefix=%q is not reserved", reservedPrefix)
	}
	random := rand.New(rand.NewPCG(1, 0))
	var table keyTable
	expected := map[string]string{}
	for step := range 20_000 {
		key := fmt.Append(nil, []string{reservedPrefix, ""}[random.IntN(2)], "page", random.IntN(100))
		hash := hashKey(key)
		table.prefetchSlot(hash)
		table.prefetchRecord(hash)
		switch choice := random.IntN(500); {
		case choice == 0:
			table.reset()
			clear(expected)
		case choice < 5:
			actual := map[string]string{}
			for listed, written := range table.listEntries() {
				actual[string(listed)] = string(written.value)
			}
			if !maps.Equal(actual, expected) {
				t.Fatalf("step=%d lists %q, expected %q", step, actual, expected)
			}
		case choice < 40:
			if written, found := table.get(hash, key); found != (expected[string(key)] != "") || string(written.value) != expected[string(key)] {
				t.Fatalf("step=%d key=%q has found=%t value=%q, expected %q", step, key, found, written.value, expected[string(key)])
			}
		default:
			expected[string(key)] = fmt.Sprint(step)
			table.put(key, entry{fmt.Append(nil, step), true})
		}
	}
}
