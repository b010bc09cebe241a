package command

import (
	"encoding/binary"
	"slices"
)

// A watch token is a watch that belongs to no connection, so that the clients of a gateway can share connections.
// CASCADE.WATCH registers its keys and replies with a token. CASCADE.REQUIRE makes the open transaction depend on one.
//
//	token: the GTID after the state that CASCADE.WATCH saw, and the hash of each key (8 bytes each)

const watchedHashSize = 8

func parseTokenWatch(call *Call) error {
	for _, key := range call.keys {
		call.watches = append(call.watches, &watchedKey{hash: hashWatchedKey(key)})
	}
	return nil
}

func runTokenWatch(e *execution, call *Call) error {
	token := appendGTID(nil, e.gtid)
	for _, watch := range call.watches {
		token = binary.BigEndian.AppendUint64(token, watch.hash)
	}
	e.reply.WriteBulk(token)
	return e.registerWatches(call)
}

// requireWatchToken ignores a key that is already watched, whose first WATCH stays in force.
func (s *Session) requireWatchToken(token []byte) error {
	input := decoder{remaining: token}
	version := input.readGTID()
	if input.err != nil || len(input.remaining)%watchedHashSize != 0 {
		return newReplyError("ERR token=%q is not a reply of CASCADE.WATCH", truncateForError(token))
	}
	if s.watches == nil {
		s.watches, s.watchedSlot = make(map[uint64]*watchedKey), NoSlot
	}
	for encoded := range slices.Chunk(input.remaining, watchedHashSize) {
		if hash := binary.BigEndian.Uint64(encoded); s.watches[hash] == nil {
			s.watches[hash] = &watchedKey{hash: hash, version: version}
		}
		if len(s.watches) > MaxWatchedKeyCount {
			return newReplyError("ERR watched_key_count=%d exceeds the limit of %d", len(s.watches), MaxWatchedKeyCount)
		}
	}
	return nil
}
