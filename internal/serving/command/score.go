package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"strconv"
)

const (
	scoreSize = 8
	signBit   = 1 << 63
	// maxFloatTextSize admits every float64 in positional notation with 17 decimal places.
	maxFloatTextSize = 512
)

// parseFloat accepts what C's strtod accepts in decimal, except NaN and numbers out of range.
func parseFloat(text []byte) (number float64, ok bool) {
	if len(text) > maxFloatTextSize || bytes.ContainsAny(text, "_xX") {
		return 0, false
	}
	number, err := strconv.ParseFloat(string(text), 64)
	if err != nil || math.IsNaN(number) {
		return 0, false
	}
	if exponentIndex := bytes.IndexAny(text, "eE"); number == 0 && exponentIndex >= 0 {
		hasUnderflowed := bytes.ContainsAny(text[:exponentIndex], "123456789")
		return number, !hasUnderflowed
	}
	return number, true
}

// toSortableBits maps scores to integers of the same order, and -0 to the same integer as 0.
func toSortableBits(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | signBit
}

func appendScore(buffer []byte, score float64) []byte {
	return binary.BigEndian.AppendUint64(buffer, toSortableBits(score))
}

func decodeScore(encoded []byte) float64 {
	bits := binary.BigEndian.Uint64(encoded)
	if bits&signBit == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits &^ signBit)
}

// scoreRange is the half-open interval [lower, upper) of sortable bits.
type scoreRange struct {
	lower, upper uint64
}

var allScores = scoreRange{lower: 0, upper: math.MaxUint64}

// parseScoreRange parses two bounds, each inclusive unless it starts with "(".
func parseScoreRange(minimumText, maximumText []byte) (scoreRange, error) {
	minimumText, excludesMinimum := bytes.CutPrefix(minimumText, []byte("("))
	maximumText, excludesMaximum := bytes.CutPrefix(maximumText, []byte("("))
	minimum, isMinimumValid := parseFloat(minimumText)
	maximum, isMaximumValid := parseFloat(maximumText)
	if !isMinimumValid || !isMaximumValid {
		return scoreRange{}, replyError("ERR min or max is not a float")
	}
	scores := scoreRange{lower: toSortableBits(minimum), upper: toSortableBits(maximum)}
	if excludesMinimum {
		scores.lower++
	}
	if !excludesMaximum {
		scores.upper++
	}
	return scores, nil
}
