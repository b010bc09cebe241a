package command

import "example.com/cascade/internal/model/resp"

// Limits on data. The commands of one MULTI transaction share the limits of a
// single request: resp.MaxRequestSize, resp.MaxArgumentCount and those below.
const (
	// MaxKeySize is the maximum size in bytes of a key.
	MaxKeySize = 4 << 10
	// MaxMemberSize is the maximum size in bytes of a hash field name or a sorted set member.
	MaxMemberSize = 32 << 10
	// MaxStringSize is the maximum size in bytes of a string.
	MaxStringSize = resp.MaxRequestSize
	// MaxMemoSize is the maximum size in bytes of a payment's memo.
	MaxMemoSize = 64 << 10
	// MaxWatchedKeyCount is the number of distinct keys that a connection may watch.
	MaxWatchedKeyCount = resp.MaxArgumentCount
	// MaxWriteSetSize is the maximum encoded size in bytes of one transaction's writes.
	MaxWriteSetSize = 28 << 20
	// MaxReplySize is the reply size in bytes at which a request stops reading.
	MaxReplySize = 32 << 20
	// MaxVisitedElementCount is the number of elements that one request may
	// iterate over. It bounds the time for which a request holds its keys.
	MaxVisitedElementCount = 100_000
	// An element counts once more for each visitedElementSize bytes of its value.
	visitedElementSize = 16 << 10
)
