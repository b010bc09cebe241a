package command

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
)

// A caller of redis-py's cluster client that has lost its watch goes on with any pooled connection, after any delay. It sends either
// its transaction, or a further WATCH first. Other callers may have used that connection, so no rule here depends on its history.

// PooledRetryDuration exceeds the sum of redis-py's default delays before its retries.
const PooledRetryDuration = 15 * time.Second

// maxSimilarAbortCount lets a transaction commit that draws a new key in each attempt, and so never repeats itself.
// It does not apply while the library's retries may be arriving for an account that sends further WATCH calls.
const maxSimilarAbortCount = 8

// RetryPeriod tells the primary of epoch whether libraries may still be repeating what they had sent to a former one.
type RetryPeriod interface {
	// IsOpen must not block.
	IsOpen(epoch gtid.Epoch, promotedAt time.Time) bool
}

// WatchEvidence describes the watches that one account may have lost on the hash slot of a transaction.
// Where a bound has kept it from recording or looking up a key, it must report that key as lost.
type WatchEvidence interface {
	// GetSlotState reports whether a watch may be lost, and whether the library's own retries may still be arriving.
	GetSlotState() (isLost, isRecent bool)
	IsKeyLost(key []byte) bool
	// HasUsage reports whether a WATCH of the account has had usage among its ListWatchUsages.
	HasUsage(usage WatchUsage) bool
	// RecordAbort reports whether it is the first call with signature since the loss.
	RecordAbort(signature uint64) (isFirst bool)
}

// WatchUsage is a hash of one fact about a WATCH that adds to an earlier one. The lowest bit is the kind of fact.
type WatchUsage uint64

func describeCallCount(count int64) WatchUsage {
	return WatchUsage(mixHash(uint64(count))) &^ 1
}

func describeLaterKey(keyHash uint64) WatchUsage { return WatchUsage(mixHash(keyHash)) | 1 }

// ListWatchUsages returns nothing for the first WATCH before a transaction.
func (c *Call) ListWatchUsages() []WatchUsage {
	if c.earlierWatches.count == 0 {
		return nil
	}
	return []WatchUsage{describeCallCount(c.earlierWatches.count + 1), describeLaterKey(hashWatchedKey(c.keys[0]))}
}

// MayLackPooledWatch takes a transaction without a WATCH. It may be that of a lost watch if it names a lost key,
// or arrives on a lost slot during the library's retries.
func (c *Call) MayLackPooledWatch(evidence WatchEvidence) (namesLostKey, isSlotRecent bool) {
	isLost, isRecent := evidence.GetSlotState()
	return isLost && slices.ContainsFunc(c.keys, evidence.IsKeyLost), isLost && isRecent
}

// MayContinueLostWatch reports whether a transaction with a WATCH must abort, because an earlier WATCH may be lost. Any may
// during the library's retries. Later it may if it names a lost key without watching it, or if the account has sent more WATCH calls
// before one transaction. A repeat of an aborted one executes, except during those retries if the account has also sent its
// first WATCH as a later one: nothing then tells it from another caller's second.
func (c *Call) MayContinueLostWatch(evidence WatchEvidence) bool {
	isLost, isRecent := evidence.GetSlotState()
	if !isLost || c.earlierWatches.count == 0 {
		return false
	}
	watchSignature, isCovered := uint64(c.earlierWatches.count), make(map[uint64]bool, len(c.watches))
	for _, watch := range c.watches {
		watchSignature, isCovered[watch.hash] = watchSignature+watch.hash, true
	}
	if c.earlierWatches.precedesRequest {
		watchSignature = mixHash(watchSignature)
	}
	// The names of other keys may be new in each attempt, so only their positions count.
	for _, key := range c.keys {
		if hash := hashWatchedKey(key); isCovered[hash] {
			watchSignature += hash
		}
		watchSignature = mixHash(watchSignature)
	}
	watchSignature += c.hashCommandNames()
	signature, namesLostKey := watchSignature+1, false
	for _, key := range c.keys {
		if hash := hashWatchedKey(key); !isCovered[hash] && evidence.IsKeyLost(key) {
			signature, isCovered[hash], namesLostKey = signature+mixHash(hash), true, true
		}
	}
	mayBeIncomplete := evidence.HasUsage(describeCallCount(c.earlierWatches.count + 1))
	mustAbort := (namesLostKey || mayBeIncomplete) && evidence.RecordAbort(signature)
	if mayBeIncomplete && isRecent {
		return mustAbort || evidence.HasUsage(describeLaterKey(c.earlierWatches.outcomes.firstKeyHash))
	}
	mustAbort = mustAbort && c.tryCountAbort(evidence)
	return isRecent && evidence.RecordAbort(watchSignature) || mustAbort
}

// hashCommandNames covers the WATCH calls and the queued commands.
func (c *Call) hashCommandNames() uint64 {
	hash := mixHash(uint64(c.earlierWatches.count))
	for _, call := range c.queued {
		hash = xxh3.HashStringSeed(call.Name(), hash)
	}
	return hash
}

// tryCountAbort reports whether fewer than maxSimilarAbortCount transactions with the same command names have been aborted.
func (c *Call) tryCountAbort(evidence WatchEvidence) bool {
	signature := c.hashCommandNames()
	for index := range uint64(maxSimilarAbortCount) {
		if evidence.RecordAbort(signature + index) {
			return true
		}
	}
	return false
}
