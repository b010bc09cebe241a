package resp

import "math"

// ParseInteger parses a signed 64-bit integer in canonical decimal form: no
// spaces, plus sign, leading zeros or "-0". It does not allocate.
func ParseInteger(text []byte) (value int64, ok bool) {
	const maxDigitCount = 19
	digits, limit := text, uint64(math.MaxInt64)
	isNegative := len(text) > 0 && text[0] == '-'
	if isNegative {
		digits, limit = text[1:], limit+1
	}
	if len(digits) == 0 || len(digits) > maxDigitCount || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var magnitude uint64
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		magnitude = magnitude*10 + uint64(digit-'0')
	}
	if magnitude > limit {
		return 0, false
	}
	if isNegative {
		magnitude = -magnitude
	}
	return int64(magnitude), true
}
