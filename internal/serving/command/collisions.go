package command

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// maxCollidingKeyCount is the number of keys with one hash that storage accepts. It counts only those that it has applied.
const maxCollidingKeyCount = 64

// checkCollisions refuses a call that could by itself store more keys with one hash, at a cost that grows with their square.
func (c *Call) checkCollisions() error {
	if len(c.keys) <= maxCollidingKeyCount || !c.MayAddData() {
		return nil
	}
	keysByHash := make(map[uint64][][]byte, len(c.keys))
	for _, key := range c.keys {
		hash := xxh3.Hash(key)
		colliding := keysByHash[hash]
		if slices.ContainsFunc(colliding, func(other []byte) bool { return bytes.Equal(other, key) }) {
			continue
		}
		if len(colliding) == maxCollidingKeyCount {
			return newReplyError("ERR more than %d keys of the request have the same hash; use other keys", maxCollidingKeyCount)
		}
		keysByHash[hash] = append(colliding, key)
	}
	return nil
}
