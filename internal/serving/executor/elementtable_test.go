package executor

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestElementTableListsAsASortedMap(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		table, model := elementTable{}, map[string]string{}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), keys.Draw(t, "value")
				table.put(key, entry{value, true})
				model[string(key)] = string(value)
			},
			"reset": func(t *rapid.T) {
				if rapid.IntRange(0, 9).Draw(t, "choice") == 9 {
					table.reset()
					clear(model)
				}
			},
			"list": func(t *rapid.T) {
				lower, upper, reverse := keys.Draw(t, "lower"), keys.Draw(t, "upper"), rapid.Bool().Draw(t, "reverse")
				if rapid.Bool().Draw(t, "is_unbounded") {
					upper = nil
				}
				var expected, actual [][2]string
				for _, key := range slices.Sorted(maps.Keys(model)) {
					if key >= string(lower) && (upper == nil || key < string(upper)) {
						expected = append(expected, [2]string{key, model[key]})
					}
				}
				if reverse {
					slices.Reverse(expected)
				}
				maxCount := rapid.IntRange(1, len(expected)+1).Draw(t, "max_count")
				if elements := table.listElements(lower, upper, reverse); elements != nil {
					for item := range elements {
						if actual = append(actual, [2]string{string(item.key), string(item.value)}); len(actual) == maxCount {
							break
						}
					}
				}
				if expected = expected[:min(maxCount, len(expected))]; !slices.Equal(actual, expected) {
					t.Fatalf("elements=%q, expected %q", actual, expected)
				}
			},
		})
	})
}
