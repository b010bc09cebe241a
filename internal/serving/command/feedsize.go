package command

import (
	"encoding/base64"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"
)

// A line of the change feed repeats a collection's key for each member that is written. Beyond
// freeKeySize, each repetition counts towards MaxWriteSetSize, which keeps a line below 256 MiB.
const (
	freeKeySize = 256
	// maxEscapeSize is the longest JSON encoding of one byte.
	maxEscapeSize = len(`\u0000`)
)

func computeRepeatedKeySize(key []byte, memberCount int) int {
	if memberCount <= 1 || maxEscapeSize*len(key) <= freeKeySize {
		return 0
	}
	encodedSize := base64.StdEncoding.EncodedLen(len(key))
	if utf8.Valid(key) {
		encodedSize = len(json.AppendEscape(nil, string(key), 0)) - len(`""`)
	}
	return (memberCount - 1) * max(0, encodedSize-freeKeySize)
}

// computeRepeatedKeySize covers the members that the call names.
func (c *Call) computeRepeatedKeySize() int {
	if c.spec.locateMembers == nil {
		return 0
	}
	members, step := c.spec.locateMembers(c.operands)
	return computeRepeatedKeySize(c.operands[0], (len(members)+step-1)/step)
}
