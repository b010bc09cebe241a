package writeset

import (
	"regexp"
	"strconv"
	"testing"
)

// exampleKey ends in the example of RFC 9562, appendix A.6.
const exampleKey = "{eu}:p:017F22E2-79B0-7CC3-98C4-DC0C0C07398F"

func TestParseKeyTimeAgreesWithPattern(t *testing.T) {
	pattern := regexp.MustCompile(`([[:xdigit:]]{8})-([[:xdigit:]]{4})-7[[:xdigit:]]{3}-[89abAB][[:xdigit:]]{3}-[[:xdigit:]]{12}$`)
	checkKey := func(key []byte) {
		var expected int64
		match := pattern.FindSubmatch(key)
		if match != nil {
			expected, _ = strconv.ParseInt(string(match[1])+string(match[2]), 16, 64)
		}
		if actual, ok := ParseKeyTime(key); ok != (match != nil) || actual != KeyTime(expected) {
			t.Errorf("ParseKeyTime(%q) = %d, %t; expected %d, %t", key, actual, ok, expected, match != nil)
		}
	}
	for index := range len(exampleKey) {
		key := []byte(exampleKey)
		checkKey(key[index:])
		checkKey(key[:index])
		for character := range 256 {
			key[index] = byte(character)
			checkKey(key)
		}
	}
}

func BenchmarkParseKeyTime(b *testing.B) {
	key := []byte(exampleKey)
	for b.Loop() {
		ParseKeyTime(key)
	}
}
