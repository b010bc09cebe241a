package resp

import (
	"bytes"
	"math"
	"strconv"
)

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

// AppendDouble appends the shortest decimal text that parses back to value. It
// chooses between positional and scientific notation as Valkey does.
func AppendDouble(buffer []byte, value float64) []byte {
	switch {
	case math.IsInf(value, 1):
		return append(buffer, "inf"...)
	case math.IsInf(value, -1):
		return append(buffer, "-inf"...)
	case value == math.Trunc(value) && math.Abs(value) <= 1<<62:
		return strconv.AppendFloat(buffer, value, 'f', 0, 64)
	}
	var scratch [32]byte
	mantissa, exponentText, _ := bytes.Cut(strconv.AppendFloat(scratch[:0], math.Abs(value), 'e', -1, 64), []byte("e"))
	exponent, _ := strconv.Atoi(string(exponentText)) // AppendFloat wrote a valid exponent.
	decimalPlaces := max(len(mantissa)-len("0."), 0) - exponent
	const maxTrailingZeroCount, maxDecimalPlaces, maxShortExponent = 7, 6, 3
	if decimalPlaces >= -maxTrailingZeroCount && (decimalPlaces <= maxDecimalPlaces || max(exponent, -exponent) <= maxShortExponent) {
		return strconv.AppendFloat(buffer, value, 'f', -1, 64)
	}
	if value < 0 {
		buffer = append(buffer, '-')
	}
	buffer = append(append(buffer, mantissa...), 'e', exponentText[0])
	return strconv.AppendInt(buffer, int64(max(exponent, -exponent)), 10)
}
